# A put into a lost chunk cost all later writes

2027-01-06

**How it showed.** The review of the admitted limits spoiled one value in the last copy of a checkpoint. The log had a put to that key, and then 500 puts to
other keys. The new epoch had none of them.

**Cause.** A salvage [stopped its replay at the first access to lost data](../protocol/a-salvage-stops-replay-at-the-first-gap.md), even if that was a put, whose
outcome does not depend on what it replaces.

**Fix.** The replay passes such a put, as if it created the key. The size of the old value is unknown, and feeds the quota, the budgets, the history and the hash from which
leases get their ids. `kv/salvage.go` lists these. Each either errs only towards a refusal, or stops the replay at the first request that uses it, and so does a refusal.
The responses and events of those entries go to nobody.

The replay still stopped at every comparison, add or deletion in a lost range. That has [its own page](a-swap-of-a-lost-key-cost-all-later-writes.md).

**Test.** `TestLostChunkCostsNoLaterPuts`, `TestApproximateReplayStopsAtWhatDependsOnTheLostValue`, and `TestReplayThatPassesBlindPutsGivesEveryRequestItsTrueOutcome`, which compares random replays with their originals.

**Cost.** A key in a range that the epoch names as lost can have a later create revision and a lower version than it had.
