# A put into a lost chunk cost all later writes

2027-01-06

**How it showed.** The review of the admitted limits spoiled one value in the last copy of a checkpoint. The log had a put to that key, and then 500 puts to
other keys. The new epoch had none of them.

**Cause.** A salvage [stopped its replay at the first access to lost data](../protocol/a-salvage-stops-replay-at-the-first-gap.md), even if that was a put, whose
outcome does not depend on what it replaces.

**Fix.** The replay passes such a put, as if it created the key. The size of the old value is unknown, and feeds the quota, the budgets, the history and the hash from which
leases get their ids. `kv/salvage.go` lists these. Each either errs only towards a refusal, or stops the replay at the first request that uses it, and so does a refusal.
The responses and events of those entries go to nobody.

**What is left.** The replay still stops at a comparison, an add or a deletion in a lost range, and at a request that meets a limit on work. After a put into a
lost range it also stops at a grant that draws an id, and at a request that fails or names a revision. A group whose clients compare and set will usually meet one soon.

Nothing in the log says which way such a request went. Two checkpoints that differ only in the lost chunk give different revisions to all later writes, so those revisions cannot be
recovered. We weighed two ways round that. To go on with a guess was tried before, and made 509 refused transactions take effect. To keep only the later puts, under
new revisions, would make a state that never was: a setpoint without the transaction that it followed, or a put that had in fact been refused. So they are set aside for
`keelhaul export`. Only a log that also records outcomes would mend this, and that has not been tried.

**Test.** `TestLostChunkCostsNoLaterPuts`, `TestApproximateReplayStopsAtWhatDependsOnTheLostValue`, and `TestReplayThatPassesBlindPutsGivesEveryRequestItsTrueOutcome`, which compares random replays with their originals.
`TestKnownBugAWriteThatReadsALostChunkCostsLaterWritesToOtherKeys` shows what is left.

**Cost.** A key in a range that the epoch names as lost can have a later create revision and a lower version than it had.
