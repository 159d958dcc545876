# A lower epoch erased the survivor's only copy

2027-01-06

**How it showed.** A review of the earlier fixes restored a backup whose epoch was a year ahead of the clocks, and then wiped a majority while the rest
were away. The new epoch was lower, as it must be with no counter left. When the survivor returned, the empty history won, and the
survivor set nothing aside.

**Cause.** A replica set its history aside only for an entry of a higher epoch. The wiped replicas took up the survivor's higher
ballot, and elected a leader on their own log, whose entries outranked the survivor's but had a lower epoch.

**Fix.** An entry of a lower epoch supersedes a sealed history too, if it outranks that history.

**Test.** `TestHistoryThatALowerEpochSupersedesIsSetAside` in `internal/lab/sim`. That the epoch falls is still open:
`TestKnownBugEpochFallsIfEveryCounterIsGoneAndClocksAreBehind`.
