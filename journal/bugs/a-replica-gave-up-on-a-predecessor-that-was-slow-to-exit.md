# A replica gave up on a predecessor that was slow to exit

2027-01-07

**How it showed.** In an independent tester's check at full size, replicas were killed, wiped and started at once. Three of four exited with "the data directory is in use by another process". When we repeated that on an idle machine,
one of five did, and the group waited for it in doubt. No service manager was there to start them again.

**Cause.** A start waited 3 s for the lock. A killed process keeps that until the kernel has freed its memory, and here, we suppose, gigabytes of deleted files. The four that did start had waited 2.7 to 3.1 s.

**Fix.** A start waits 10 s. A replica that runs, and finds that another process has its lock, still stops after 3.
An independent tester of that saw a second start, made by mistake, oust a running replica whose directory was replaced meanwhile: it held the new lock while it waited for the ports. It now lets go between its tries.

**Test.** `TestStartWaitsForAPredecessorThatIsSlowToExit` and `TestStartHoldsNoLockWhileItWaitsForAPort`, in `internal/server/supervisor`. The check at full size then passed, in one run.

**Cost.** A second start by mistake, or one on a port that is taken, is refused after 10 s and not 3. A predecessor that takes longer still, as on a disk that hangs, needs a service manager such as the unit in `deploy/`:
`TestKnownBugAStartGivesUpOnAPredecessorThatTakesOverTenSecondsToExit`.

*Since then.* A start goes on waiting while `/proc` shows that the lock's holder is exiting: `TestAStartWaitsForAPredecessorForAsLongAsThatIsExiting`. A holder that it cannot see, as in another container, still gets 10 s.
