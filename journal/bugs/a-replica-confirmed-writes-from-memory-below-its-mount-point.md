# A replica confirmed writes from memory below its mount point

2027-01-09

**How it showed.** An independent tester of the core put the mount points in a tmpfs. r1 booted without its volume, gave it up, and voted from the tmpfs. A blackout and one wiped disk then lost a write.
After the other two had been removed, a blackout alone lost everything.

**Cause.** Nothing asked what lay below the mount point.

**Fix.** No lasting volume is given up for a tmpfs, a ramfs or an overlay. A change of members still counts on a replica that has given one up: its files last, and to refuse could hold up an eviction.

**Test.** `TestNoVolumeIsGivenUpForAFileSystemThatEndsWithABoot`.

**Cost.** There a dead volume needs an operator, even while a majority serves.

**Since then.** No missing volume is given up, and [one rule](../storage/files-out-of-reach-are-a-machine-that-is-off.md) has replaced these cases and some of their tests.
