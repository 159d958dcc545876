# An empty volume hid files that had no record

2027-01-10

**How it showed.** A tester once upgraded a group that had always run below an unmounted entry of `/etc/fstab`. It was told to mount the volume, did so, and served an empty state in a new epoch. The rules had changed since,
and nobody had tried it again. A developer did. With a record, even one that names no volume, the replica now waits. With none, it still took the empty volume for a wiped disk.

**Cause.** While it waited, the replica had seen its files below the mount point, and had written that down nowhere.

**Fix.** A replica that waits with no record, and finds a log, records those files as *presumed*. An empty volume then hides them. One that has a log is taken as before, since nothing says which is the later.

**Test.** `TestAVolumeThatIsMountedOverFilesWhichItLacksIsNoWipedDisk`, on pretended mounts.

**Cost.** To give those files up, the operator deletes the record.

**The fix lost data at first,** as its tester showed. With the data on one volume and the checkpoints on a second that was late, the presumed record named the first. A record that names a volume is trusted in place of `/etc/fstab`, so the wait ended after 0.3 s.
A presumed record no longer replaces that list: `TestFilesOnOneVolumeDoNotEndTheWaitForAnother`. Every test of ours had had one volume.
