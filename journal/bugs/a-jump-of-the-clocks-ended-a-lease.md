# A jump of the clocks ended a lease

2027-01-06

**How it showed.** It was left over when [timers got their checksums](flips-on-one-replica-at-a-time-ended-a-lease.md). In a test, the monotonic clocks of two of
three replicas jumped an hour ahead, and a lease of 60 s ended within 6. The check of the promises had also noted that time in which a majority is paused
counted against a lease, though its holder could not renew it.

**Cause.** A tick counted all the time that the clock showed since the last.

**Fix.** The node reads the clock at each of its ticks, every 25 ms, and a step of over 250 ms counts as no time. A jump and a pause look alike, and both now make
a lease late. A replica that was paused alone goes on from the ages that the majority has timed. The readings are the node's, since the state machine may be busy
with one entry for seconds.

A clock that runs fast, or gains in smaller steps, drives the ticks too. A majority with such clocks sees just what it would see if the time had passed, and must then end
the lease. No rule can mend that.

**Test.** `TestClockThatJumpsEndsNoLeaseEarly`, `TestNodeKeepsTheLeasesTimeWhileTheStateMachineIsBusy` and `TestRollingPausesCostALeaseNothing`.
`TestKnownBugClocksThatRunFastOnAMajorityEndALeaseEarly` shows what is left.

**Cost.** A lease lasts longer by any time in which a majority stalls for over 250 ms.
