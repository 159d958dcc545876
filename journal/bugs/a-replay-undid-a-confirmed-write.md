# A replay undid a confirmed write in the same epoch

2027-01-06

**How it showed.** The review of the admitted limits flipped a bit while an entry was applied, in a group of one or alike on a
majority. A compare-and-set on the wrong value was confirmed. After a restart it was gone and the index had fallen, in epoch 1.

**Cause.** The marks had a seal on the wrong state, but nothing compared a replay with it.

**Fix.** Each applied state is compared with the seals in the replica's own mark and in its peers'. At a first difference the replica
replays again. At a second it raises the alarm, and the epoch that follows vouches for no earlier write.

**Test.** `TestReplayThatUndoesASealedStateOpensAnEpoch` in `internal/lab/sim`.

**Cost.** The status has a new flag.
