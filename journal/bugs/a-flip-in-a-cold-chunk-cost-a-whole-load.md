# A flip in a cold chunk cost a load of the whole state

2027-01-10

**How it showed.** A tester of the core flipped bits in the checkpoint files of each of three replicas, and cut the power. As soon as a request or the replay needed a damaged chunk, its replica dropped the savepoint and loaded its anchor.
When that befell a majority, nothing was served until the whole state had been read.

**Cause.** The state machine cannot wait for a peer in the middle of an entry, so a cold chunk that is not on the disk fails the store. Parity could have restored it, but was tried only after every peer had refused.

**Fix.** Before it gives a chunk up, a cold store tries the parity of the files that have gaps. Each file is tried once for each damage that is found in it, so many flips cost no more than one read of the flushes that they hit.

**What is left.** Damage that parity cannot mend, such as two flips far apart in one MiB, still costs the load.

**Test.** `TestAFlipInAColdChunkCostsNoLoadOfTheWholeState`.

**Cost.** The state machine waits for those reads, and for the opening of the checkpoints, as it did before it failed.
