# A reset discarded what a replica still held

2027-01-06

**How it showed.** A review of the protocol paused the survivors for 3 s in a refill, and lost over half of the keys. It also found that a reset which
never committed could erase four whole replicas, and that a salvage preferred ruins to a whole older state.

**Cause.** The wait for absent replicas ran from the verdict, and not from when each one left. Any reset outranked older logs, sealed or not. And the newest
checkpoint always won.

**Fix.** [A reset waits for each absent replica](../protocol/a-reset-waits-for-each-absent-replica.md), and [compares before it salvages](../protocol/a-reset-compares-before-it-salvages.md).
What it gives up [is set aside](../storage/keep-a-superseded-checkpoint-in-place.md) for `keelhaul export`.

**Test.** `TestShortPauseOfTheSurvivorsLateInARefillLosesNothing`, `TestResetThatNeverCommittedYieldsToTheSurvivors`,
`TestSalvagePrefersAWholeOlderStateToRuins` and `TestLateSurvivorsCanExportAllThatTheyHeld`.

**Cost.** A history that is set aside can take one more copy of the state on disk.
