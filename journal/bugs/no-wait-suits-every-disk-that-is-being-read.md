# No wait suits every disk that is being read

2027-01-06

**How it showed.** In the simulator, two replicas of three were wiped while the third kept reading its disk. The two served only after 130 s, and without the third's data.

**Cause.** A reset waits for a replica that is still reading, since it may have the last copy. The wait is bounded, since the replica may never finish.

**Fix.** None is possible. Up to any moment, a disk that will finish a second later looks the same as one that never will. To serve within 30 s, the two must open an
epoch without the data. Once that epoch has confirmed a write, the group cannot take the old history back without losing that write. So one of the two promises must give
way. The wait favours the data for two minutes, and what comes later is set aside for export.

**Test.** `TestKnownBugResetWaitsTooLongOrNotLongEnoughForADiskThatIsBeingRead` in `internal/lab/sim`, which is expected to fail.

**Since then.** If nobody else has a whole state, [the wait has no limit](a-wiped-majority-served-the-empty-state-while-the-survivors-were-away.md).
