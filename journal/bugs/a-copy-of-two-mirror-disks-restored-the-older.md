# A copy of two of a mirror's disks restored the older

2027-01-10

**How it showed.** Two testers of the operator's tools replaced a mirror's disk, and let the manual's `rsync` go on into the same vault. `restore` there exited 0 with the dead disk's last cut, and 100 of 200 keys.

**Cause.** Both runs numbered their files from 1, in a folder of the same name. The reader sorted them into one chain by number, and took the highest base.

**Fix.** A folder's name has 64 random bits, and folders are ordered by the group's stamps. A folder that has two runs all the same, from the earlier program or an old image of a disk, is taken apart by stamps.
The last run is taken without a question only if it goes on from the one before in the same epoch. See [the design](../storage/stamps-order-a-mirrors-cuts.md).

**Test.** `TestACopyOfSeveralRunsGivesTheNewestCut`, `TestMirrorsOfAnEarlierProgramOpenWhole`, and the seeds of `TestEveryRestoreGivesTheMomentThatItNamesOrRefuses`.

**Cost.** Earlier programs do not see the new folders. A mirror refuses to write into a mingled one.
