# A bare majority cannot go on for ever beside a save that fails

2027-01-09

Of A, B and C, C is away, and B can write its log but no checkpoint.

- **Run 1.** B's disk is mended in the next second.
- **Run 2.** It never is, and C never returns.

The two are the same so far. In the first, one more write does no harm. In the second, a group that always takes one more breaks one of two promises.
If B keeps its log, its disk passes every bound. If B trims it, only A has the state on disk, and a blackout that destroys A, a minority, loses confirmed writes.
B could write the state into its log's directory, but that is a checkpoint by another name, and fails likewise on a disk that has no room for one.

So the writes must wait from some point on, and a higher limit only moves that point. Waiting is the cure here, and costs nothing but service. Reads go on, and `/readyz` says why.
`TestKnownBugWritesOfABareMajorityWaitForASaveThatFails` shows it.

## If only `checkpoints` is broken

Then B could save beside its log. We weighed that on 2027-01-10, and did not build it. A directory that takes no file [gets a stand-in](../bugs/an-immutable-directory-kept-its-replica-out.md) already. What is left is a volume of its own that is full or fails.
Its operator has sized the log's volume for a log, and a whole state there could fill it. That stops B's promises too, so reads would stop where now only writes do. An earlier fix [did just that, and was undone](../bugs/writes-waited-for-a-save-that-failed.md).
