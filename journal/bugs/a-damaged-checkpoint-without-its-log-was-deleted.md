# A damaged checkpoint without its log was deleted

2027-01-06

**How it showed.** It was left over from [an earlier fix](a-checkpoint-without-log-and-mark-was-deleted.md). A survivor returned to a lossy epoch without its log, and with one
chunk of its checkpoint spoiled. It set nothing aside, and the last copy of all other keys was deleted. Reading the code showed two more ways there: the mark
was left and named the damaged checkpoint, or the mark was an old one and named another.

**Cause.** The node heard only of whole checkpoints, and looked for strays only if the mark named nothing.

**Fix.** The checkpointer also reports those of which any chunk can be found. If the mark names such a one, it is set aside as a whole one is. If the log or the mark
is lost, the newest beyond the anchor is a stray, whole or not. One that is not whole may be a save that never ended, so the newest whole one, or else the second
newest, is kept with it. Both become histories, and count once against the bound on their size, so that neither pushes the other out. If both have lost the row that names
the epoch, they count as of the first, and so are kept. A checkpoint that the log names is left to the log, so a refill that was interrupted makes no history.

**Test.** `TestALateDamagedCheckpointWithoutItsLogIsSetAside`, `TestAnOldMarkWithoutItsLogCostsNoNewerCheckpoint` and
`TestADamagedOrHalfFetchedCheckpointOfTheGroupsOwnHistoryIsNotSetAside` in `internal/lab/sim`, and `TestTwoLargeCheckpointsOfOneEpochDoNotPushEachOtherOut`.

**Cost.** Such a replica has the remains on its disk until it has caught up. In a group that has ever had a lossy epoch, remains that have lost the epoch's row
are set aside though they may be of the present epoch, and an operator must delete them. Chunks under a node that has lost both its copies are not kept: nothing shows which checkpoint they are of.
