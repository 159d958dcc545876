# A late volume was overwritten after a roll call

2027-01-09

**How it showed.** A tester left old files below three mount points, deleted the records, and booted the replicas before their volumes. They held a roll call on the old files. The volumes were then mounted, one at a time.
Nothing was set aside, and later writes overwrote the only copies of a confirmed value.

**Cause.** The server started again on the volume, but kept the copy of the mark in the run directory. That outranked the volume's own mark, and a roll call keeps the lineage, so the volume's log passed for a damaged one.

**Fix.** [Another volume means a boot](../storage/files-out-of-reach-are-a-machine-that-is-off.md), also if it was mounted between two processes.

**Test.** `TestLateVolumesAreSetAsideAndHideNoWrite` and `TestOnlyAStartOnOtherVolumesIsABoot`.

**Cost.** The first start after files have been moved, or after the record of a volume has been lost, counts as a boot.
