# A corrupt size left a buffer of 21 MB

2027-01-08

**How it showed.** In seed 69, a replica whose memory had been scrambled passed the simulator's bound on memory. We first blamed the change that drew the seed, but the bytes were all in the blobs' scratch buffer.

**Cause.** A read was bounded by the blob's size and its file's, which are both in memory. The buffer grew to fit a read of 16 MiB, and was kept.

**Fix.** Before the buffer grows past 1 MiB, the file is asked for its size.

**Test.** `TestCorruptSizeDoesNotGrowTheScratchBuffer`.
