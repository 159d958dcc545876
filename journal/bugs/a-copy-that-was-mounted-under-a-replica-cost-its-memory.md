# A copy that was mounted under a replica cost its memory

2027-01-09

**How it showed.** An independent tester of [the fix for a late mount](a-late-mount-destroyed-the-data-that-it-brought.md) copied the files of running replicas to new volumes, made a write, and mounted the copies.
A reset lost the write, which the program before that fix had kept.

**Cause.** Any volume with files made the server start again, and only its memory had the write.

**Fix.** It first reads the log on that volume. If that ends in its own epoch, and no later than its own log, it goes on, and repairs the files as an old disk.
So it does if the log ends no later than the one from which its process started, or if there is no log and the process had started from a mark.
A copy from an epoch that ended while the process ran still passes for a late volume, and the later writes then stay below the mount point.

**Test.** `TestOlderCopiesThatAreMountedUnderRunningReplicasCostNoWrite`.
`TestOlderCopiesFromBeforeABlackoutCostNoWriteEither` has a case that a first version missed.

**Since then.** No missing volume is given up, and [one rule](../storage/files-out-of-reach-are-a-machine-that-is-off.md) has replaced these cases and some of their tests.
