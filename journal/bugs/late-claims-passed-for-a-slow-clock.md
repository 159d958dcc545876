# Late claims passed for a slow clock

2027-01-09

**How it showed.** An independent tester of locks suspected it. In a test where the delay of one replica's claims swung by 1.3 s, a lease of 60 s ended after 69, with every clock right.

**Cause.** Each rise of the delay was withheld from the timers, and no fall made up for it.

**Fix.** A seat whose clock gains again is credited with what has been withheld for it, up to 2 s.

A clock that is really slow [cannot be told from a fast majority](../impossible/time-a-lease-without-a-right-clock.md). We considered ignoring a lone one, and one under half speed. Either lets a fast majority end the lease of a live holder. One under a quarter is ignored already, which a test now shows.

**Test.** `TestClaimsWhoseDelaySwingsPassForNoSlowClock` and `TestAClockThatAlmostStandsStillDelaysNoLease`.

**Cost.** None.
