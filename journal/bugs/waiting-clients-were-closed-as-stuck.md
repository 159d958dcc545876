# Clients that only waited were closed as stuck

2027-01-06

**How it showed.** `TestHonestCrowdFits` failed in CI by chance. A review of that had five clients wait for a lock while others read large values, and all five were closed.

**Cause.** A connection counted as stuck if it held anything and moved nothing for 1.5 s, even when it was waiting for the replica.

**Fix.** It counts only while the replica waits for the client: to finish a request, to grant a window, or to read.

**Test.** `TestMeterKnowsWhoIsWaitedFor` and `TestOnlyTheStuckMakeWayAndOnlyIfWanted`.
