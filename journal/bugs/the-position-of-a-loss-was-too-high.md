# The position of a loss was too high

2027-01-06

**How it showed.** An independent tester of operations had a new epoch go on from a deposed leader's log. `keelhaul epochs` said "from position 65", and the guide said to take
the writes from there on out of `export --requests`. Two of the ten confirmed writes that were lost lay before that. The record's index was right.

**Cause.** The position is that of the reset's own entry. The entries before it may never have been committed, and the true history has other writes at their positions.

**Fix.** The loss is told by the index alone. `export --requests --after INDEX` replays the history, and prints what follows the last entry that stays within that index. `keelhaul epochs` no longer
prints a position. The record's `lost_from` is unchanged, and its description now says what it is: to change it would give the logs that are on disks another root at their next replay.

**Test.** `TestExportFindsTheWritesThatAnEpochOnADeposedLeadersLogLacks` in `internal/lab/sim`.

**Cost.** `--after` takes as much memory as the state.
