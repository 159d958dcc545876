# A volume that was not mounted counted as a wiped disk

2027-01-09

**How it showed.** It was a listed limit. An independent tester of the promises showed it on nine processes: after a blackout five started
on bare mount points, and opened an empty epoch. Mounting the volumes and starting again, as the manual advised, did not bring the keys back.
A majority that lost configurations with edited paths did the same, since they fell back on the paths that `init` chose.

**Cause.** Nothing outside a volume said that the replica had one.

**Fix.** A replica records, in `keys/rN.kept`, the mount point of its mark, its data directory and the directories in that, and how deep each lies in its file system.
While a path leads to the directory under such a mount, its files give an error, as they do behind a link that leads nowhere. That also holds if the volume goes while the replica runs.

The record names no device and no UUID. Those change when a disk is replaced, and a replaced disk must heal unaided. The depth is for containers, where the path is always a mount point.
Copies of the record lie with the files, so that files which were moved are told from older ones that a mount has hidden.

A record that fails its checksums is no record. A missing volume, or a false record, is given up after 20 s if a majority without the replica has sound disks ([at first, only if it served](volumes-were-given-up-too-late-and-too-often.md)).

A replica whose configuration has moved its files keeps a spare copy of it in the same place (`TestLostConfigurationCannotRollBackMovedData`).

What is left: a replica that has never run on its volume, or cannot write beside its keys, has no record. In a container, a bare mount point of the host's goes unnoticed if it lies no deeper than the volume did.

**Test.** `TestAMajorityThatBootsBeforeItsVolumesAreMountedWaitsForThem` and `TestNothingIsStoredUnderVolumesThatGoAwayWhileTheGroupServes` use real mounts.
So do `TestAMajorityOfReplacedVolumesHeals` and `TestAVolumeThatNeverComesIsGivenUpWhileAMajorityServes`. `TestWhatAReplicaWaitsFor` and `TestWhatAReplicaDoesNotWaitFor` have the other cases.

**Cost.** A replica whose volume has died refills 20 s later than it did. If a majority's volumes are gone and nothing is mounted in their place, the group waits for an operator.

**Since then.** No missing volume is given up, and [one rule](../storage/files-out-of-reach-are-a-machine-that-is-off.md) has replaced these cases and some of their tests.
