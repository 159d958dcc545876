# A lost chunk cost all writes since an earlier epoch

2027-01-06

**How it showed.** An independent tester of the promises lost the last copy of one chunk, 20 s after an epoch had opened or a restore had ended. The salvage gave up all 500 writes of that epoch, though the log was whole and none touched the chunk. The new epoch announced it.

**Cause.** The replay that follows a salvage stops before an earlier reset. Only a salvage ordered a checkpoint, so after any other reset that entry stayed above the base until enough had been written, which in a quiet group is for ever.

**Fix.** Every reset makes a checkpoint due, unless the base is the empty state. The loss is still possible until that checkpoint has become the base, which the README's known issues say.

**Test.** `TestLostChunkCostsNoPutsThatFollowedAnEarlierEpoch`. `TestKnownBugALostChunkJustAfterAnEpochCostsTheWritesOfThatEpoch` shows the rest.

**Cost.** One checkpoint after each reset.
