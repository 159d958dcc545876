# A young replica took its own histories for another group's

2027-01-06

**How it showed.** An independent tester of storage made `log` and `spare` unreadable on a replica that had no checkpoint yet. It made a directory `foreign-…`, and would have moved any history there, out of sight of `export`.

**Cause.** [The earlier fix](a-replica-took-its-own-checkpoints-for-another-groups.md) asked only the checkpoints whose they are, and none answered.

**Fix.** With no checkpoint and no history there is nothing to keep from being overwritten, so nothing is moved. A history shows its group by the signatures on its records.

**Test.** `TestALogThatWasGivenUpBeforeTheFirstCheckpointMakesNoForeignData`, and `TestAHistoryShowsWhichGroupItIsOf` in `internal/lab/sim`.
