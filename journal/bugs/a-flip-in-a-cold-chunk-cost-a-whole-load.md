# A flip in a cold chunk cost a load of the whole state

2027-01-10

**How it showed.** A tester of the core flipped bits in the checkpoint files of each of three replicas, and cut the power. As soon as a request or the replay needed a damaged chunk, its replica dropped the savepoint and loaded its anchor.
When that befell a majority, nothing was served until the whole state had been read.

**Cause.** The state machine cannot wait for a peer in the middle of an entry, so a cold chunk that is not on the disk fails the store. Parity could have restored it, but was tried only after every peer had refused.

**Fix.** Before it gives a chunk up, a cold store tries the parity of the files that have gaps. Each file is tried once for each damage that is found in it, so many flips cost no more than one read of the flushes that they hit.

With the tester's script at 1 GB, on disks of 40 MiB/s, writes stopped only for the first 3.1 s after one aimed flip on each replica, and for 4.3 and 4.4 s after 150 random ones. The tester had seen a minute, at 2 GB.

**What is left.** Damage that parity cannot mend, such as two flips far apart in one MiB, still costs the load: `TestKnownBugAColdChunkThatParityCannotMendCostsALoadOfTheWholeState`.
Two more runs with 150 flips, each after an earlier power cut, ended with a get that was not answered. We have the logs of one. Its anchors stayed damaged for over the 5 s that a repair may take, so they counted as lost, and the replicas were out for up to 29 s.
We did not find out why that repair was slow, or why the get failed. A chunk that parity has mended does reach the disk again.
A last series, of one flip and then twice 150, stopped writes for 5.2 s, 3.0 s, and from 14.6 to 29.0 s. Anchors were lost in both of its later rounds, and one replica reloaded. So of six rounds with 150 flips, three had no stall beyond the start.

**Test.** `TestAFlipInAColdChunkCostsNoLoadOfTheWholeState`.

**Cost.** The state machine waits for those reads, and for the opening of the checkpoints, as it did before it failed.
