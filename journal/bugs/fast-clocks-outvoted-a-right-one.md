# Fast clocks on a majority ended a lease, though a right one was present

2027-01-09

**How it showed.** The review of the known faults noted that the expected failure had one right clock of three. A lease of 60 s ended after 30.

**Cause.** A majority's timers decide, and each followed only its own clock.

**Fix.** A claim bears its replica's monotonic clock. Each replica adds up what each seat's clock has lost on its own, beyond 2%, and withholds that from its timers: at most half of each tick.
It compares clocks and not timers, so a seat that is paused or starved delays nothing. One that makes no claim for 2 s is away.

[No rule helps](../impossible/time-a-lease-without-a-right-clock.md) if every clock is fast.

**Test.** `TestOneRightClockKeepsAFastMajorityFromEndingALeaseEarly` and `TestOneSlowClockAtMostDoublesALease`.

**Cost.** Format 5. One slow clock looks just the same, so it now makes a dead client's lease late, by at most its TTL. We chose a late lease over an early one.
