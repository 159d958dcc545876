# A stale copy passed for files that were moved

2027-01-10

**How it showed.** A tester of volumes copied a majority's files while it served, stopped it, and started it on the copies. The writes in between stayed on the former volumes, and a new epoch said so.

**Cause.** Files on another mount count as moved if they have a copy of the record beside the keys. That record changed only with the mounts, so a copy of any age matched it.

**Fix.** The record and its copies count *stints*: one more whenever a process ends, or begins on a volume. The copies get the new number first, so a power cut cannot make the replica's own files look stale.
A copy with a lower number is treated like a volume that was mounted over the files. The replica takes it once a majority serves without it. A majority waits, and says to copy the files again.

**Test.** `TestACopyPassesForFilesThatWereMovedOnlyIfItWasMadeSinceTheLastStop` and `TestAnOldDiskInItsOwnPlaceIsNoStaleCopy`.

**Cost.** Three small synced files at each stop, and at each start of a replica that has volumes.

**What is left.** A copy that was made during the last run passes if that run ended in a kill or a power cut. To count each minute would narrow that, but the log's writes wait for the same lock.
A copy on a whole new file system at the same mount point, or at another configured path, passes too. It looks like a disk that was restored from a snapshot, from which a majority must heal unaided.

**A tester of the fix** found two holes on real mounts. The first version counted only on a volume, so the commonest move, to a first volume, was not covered. And an operator who did as told, and copied the files again, lost the writes after all:
`rsync` brought the two small records first, and the waiting replica started in the middle of the copy. Each stop now counts, and a process that has seen a stale copy takes no later one.
`TestAStaleCopyOnAFirstVolumeIsWaitedOnUntilTheReplicaIsStartedAnew` shows both.
