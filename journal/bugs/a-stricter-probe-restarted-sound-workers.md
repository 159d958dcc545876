# A stricter probe restarted sound workers

2027-01-06

**How it showed.** An independent tester of that fix dropped new connections with a firewall, and flooded the port with handshakes. Either had
sound workers replaced every 14 s.

**Cause.** [The new calls](a-ready-replica-took-no-client.md) ran in the loop that feeds the watchdog. Three slow connections in a row took longer than the watchdog waits.

**Fix.** They run beside that loop, and a port that is slow does not fail them.

**Test.** `TestOnlySilenceOfThePortIsAHang`.
