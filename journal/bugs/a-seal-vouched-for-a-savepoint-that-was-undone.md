# The seal on one entry vouched for the savepoint of another, which had been undone

2027-01-08

**How it showed.** We found it by reading, when savepoints and [tentative entries](../speed/apply-on-accept.md) first met. No release had it.

**Cause.** A savepoint waits until its position is sealed. If its entry was replaced meanwhile, the seal was on the replacement. The chunks of a write that never committed then went into the files, and the map named that state.
No start would have resumed it, since its entry was not on the chain. But that start would have read the whole anchor, and later patches were built on those chunks.

**Fix.** An undo takes back the cut (`merkle.Store.Uncut`), so the next leads from the savepoint before. To cut only at committed states was no choice, since under load the state is tentative nearly all the time.
To drop the cut would have made the next one whole, which pauses the state machine just after a change of leader.

**Test.** `TestEntryThatIsUndoneReachesNoSavepoint` and `TestUndoBelowACutLeavesAMapThatIsRight`. The simulator also checks in every seed that each reported savepoint is of a committed entry.
