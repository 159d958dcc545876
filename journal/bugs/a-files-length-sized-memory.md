# A file's length sized a replica's memory

2027-01-06

**How it showed.** The review of disks flipped a high bit in the length of a checkpoint file. A lone replica with a state of 48 MB
took 2,254 MiB, against a bound of 584.

**Cause.** Until it has a state, a replica maps memory ahead for half of its checkpoint files' lengths, up to the quota.

**Fix.** No file counts for more than its blocks, or than a full file has. A search of a file reads at most 64 MiB, down from 128.

**Test.** `TestACorruptLengthOfAFileReservesNoMemory`.
