# An epoch that went on from a salvage served two states

2027-01-10

**How it showed.** A mixed seed of the simulator, one of the first 400 with the class `salvages`, found a key missing at an epoch's index, and then there with an older revision.
The epoch's record first said that every write up to index 67 was kept and no key lost. Half a second later it said 53, and named a lost range. Deleted keys were back, and no further epoch said so.

**Cause.** Every copy of a chunk was destroyed, so the reset went on from the remains of the checkpoint, and the log since. Those entries keep their hashes, though their replay now stops at a lost key.
Four of five replicas still had a savepoint at one of those entries. It was on the chain, so they resumed it, and a cold start does not read the lost chunk. They sealed that state and answered from it.
When they came to the chunk they loaded the remains, and had another state.

**Fix.** A savepoint is not resumed if an entry that goes on from a salvage follows it.

**Test.** `TestAnEpochThatGoesOnFromRemainsOpensOnNoSavepoint` failed for six seeds of six, and catches the mutant `sa`.

**Cost.** After such a reset every replica loads its base and replays, as those without a savepoint always did.
