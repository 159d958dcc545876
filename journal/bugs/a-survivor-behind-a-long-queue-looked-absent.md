# A survivor behind a long queue looked absent

2027-01-06

**How it showed.** An independent tester of the core wiped two replicas of three. The third had an uplink of 2 Mbit/s with a queue of 1.5 s, as a cheap modem has.
After 13 s the two opened an empty epoch, though the survivor was up, connected, and sending them its data.

**Cause.** That data filled the queue. A heartbeat whose echo is over a second old does not count, so the survivor was absent, and a reset waits only 10 s for the absent.

**Fix.** A reset waits two minutes more for a replica whose echoes keep coming, however late. They show that the link works both ways. Once the queue has drained
the replica is present again, and the wait starts afresh.

**Test.** `TestResetWaitsForASurvivorBehindALongQueue`, and `TestResetDoesNotWaitForEverForASurvivorBehindALongQueue`.

**Cost.** If the round trip to a replica stays over a second, a reset comes after 130 s, and not after 10.
