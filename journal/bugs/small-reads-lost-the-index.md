# Small reads lost the index during a lease's end, and after a restart

2027-01-10

**How it showed.** A tester of the core read one key of 600,000 by a limit of 1, which in etcd's API also counts them all. While an unrelated large lease was ending, a client with limited rights was told that the read was too large,
and twelve such readers took a bystander's median put from 5 ms to 500. The same happened after a restart, where the readers also starved the scrub that would have ended it.

**Cause.** A count comes from the index only if the range hides no unswept key, and all its chunks have been counted since the load. Any lease's ending was taken to hide keys everywhere. Only the scrub counted chunks.
Each read then visited its whole range, and kept nothing of that work. It was refused as busy only if it had met an unswept key, and otherwise as too large, which no client repeats.

**Fix.** One look at a lease's attachments says whether it has a key in the range. A read that finds chunks uncounted counts them for the index, so that work is done once, and a read that runs out of it leaves the rest to the next.
A read that could not use the index for either reason is busy, and never too large.

**Test.** `TestALeaseThatIsEndingMakesOnlyItsOwnRangesCostly`, `TestSmallReadsCountALoadedStoreOnceAndAreNeverTooLarge` and `TestALoadedStoreTalliesARangeOnceAndInSteps`.
Six tests had used a count of a store that was just loaded as their costly read. They now use a filter, or a range with an unswept key.

**Cost.** The first count of a range after a load proves each chunk twice, since a wrong tally would outlive the read's own second run. Its client pays for that once. A range that does hold unswept keys is still visited key by key.
