# A lost chunk cost all writes since an earlier epoch

2027-01-06

**How it showed.** An independent tester of the promises lost the last copy of one chunk, 20 s after an epoch had opened or a restore had ended. The salvage gave up all 500 writes of that epoch, though the log was whole and none touched the chunk. The new epoch announced it.

**Cause.** The replay that follows a salvage stops before an earlier reset. Only a salvage ordered a checkpoint, so after any other reset that entry stayed above the base until enough had been written, which in a quiet group is for ever.

**Fix.** A checkpoint is due while a reset lies above the base, unless that is the empty state. The loss is still possible until that checkpoint has become the base, which the README's known issues say. The leader reads this from its log, so it holds after an upgrade for the resets of the shipped program too.
A first version had the reset itself ask for the checkpoint. An independent tester of that showed that it missed a first checkpoint that was on its way, as in a restore into a new group.
A second waited for any replica that was saving, and another tester showed that one full disk then put it off for ever. It now waits only for a save that makes progress, or a costly refill.

**Tried for the rest.** We built a replay that crosses the earlier reset and leaves the lost ranges to the salvage's own. It stopped at a restore, at another salvage and
at lost metadata, and then kept no index above the one that the earlier reset had kept. With that program on all three real replicas, on one machine, all 500 writes stayed.
With it on the survivor and the shipped program on the two that were wiped, the group gave wrong answers. The shipped program lets the earlier reset take the lost ranges,
and so replays the rest as if they had been empty. A transaction that had been told that its guard failed took effect. The lost keys went into the earlier epoch's record,
which clients had read already, and the new record did not name them. That is worse than this loss, and than [a wait](a-salvage-during-an-upgrade-can-wait-for-the-upgrade.md), so we took it out.

Two ways are left, and neither is built. The candidate could cross only if every founder says that it can. But replicas that went back to the shipped program before the next
checkpoint would still replay wrongly. Or the candidate could replay alone, and name the result as the base, so that no other program meets the earlier reset.
That looks safe, but it needs a state machine that applies entries outside the chain, before they are committed.

**Test.** `TestLostChunkCostsNoPutsThatFollowedAnEarlierEpoch` and `TestACheckpointFollowsAResetBesideAFullDisk`. `TestKnownBugALostChunkJustAfterAnEpochCostsTheWritesOfThatEpoch` shows the rest.

**Cost.** One checkpoint after each reset. A replica that is away just then has to fetch what that checkpoint changed, in place of a few entries: 29 MB, and 67 s at 8 Mbit/s, in one run on one machine.

**Since then.** [A reset goes on from all that the disk has](../protocol/a-reset-goes-on-from-all-that-the-disk-has.md), through earlier epochs too.
