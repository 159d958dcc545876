# A path that slowed down cost Python and C their leases

2027-01-10

**How it showed.** A tester of the clients took the round trip from 40 ms to 1.2 s for 20 s, and lost no byte. With three replicas under TLS, Python and C lost 18 of 18 leases of 10 s. Go and a bare HTTP client lost none.

**Cause.** A renewal has 6.2 s. After 1 s the client closed the warm connection, whose answer was 0.2 s away. Each later attempt needed a new one, of three round trips, and was dropped after 1 s too.

**Fix.** A renewal's attempt stays open while the client asks the other replicas, and the first answer counts. If that is the late one, its replica becomes home again, since only its connection is open. The same case now loses no lease.

**Test.** `TestALeaseOutlastsAPathThatSlowsDown`.

**Cost.** A replica that hangs keeps one more connection, and in Python a thread, until another has answered.

## What was not chosen

A late answer could merely have taught the client to wait longer. By arithmetic the third attempt would then end after 5.6 s of the 6.2, and too late on a slightly slower path.
