# A replica with a full disk kept every entry that it heard of

2027-01-06

**How it showed.** The tester of ordinary faults left one disk full under load. After 17 minutes that replica took 597 MiB, against a bound of 563.
After 25 minutes it needed 24 s to recover.

**Cause.** The replica refused batches once 64 MiB waited for its disk, but still kept their entries, up to 786,432 of them. Its peers had long
trimmed most.

**Fix.** While its disk takes no writes, a replica forgets the entries that it never stored and that lie below the best log's base.

**Test.** `TestReplicaWithAFullDiskForgetsWhatItsPeersHaveTrimmed`, in the simulator: 763 entries before, and 232 after.
