# A bare mount point passed for a container's volume

2027-01-09

**How it showed.** An independent tester of volumes gave three replicas a container's view of a host's `/data`, on which the host mounts the directory `/keelhaul` of another disk.
All started before the host had mounted it, and served the empty state. So did replicas that had no record of their volumes.

**Cause.** In a container the path is always a mount, so the record went by how deep the directory lay in its file system. The two lay equally deep. With no record nothing was expected at all.

**Fix.** The record names the directory and its file system. Any other directory without the replica's files may be a bare mount point, unless it is the root of a file system.
With no record, `/etc/fstab` stands in for it.

A container that can keep no record is still exposed: at a start it holds the same bytes as after a wipe. It could refuse to run at all, but so would every replica whose keys are mounted read-only.

**Test.** `TestWhatAReplicaWaitsFor` and `TestWithoutARecordAReplicaWaitsForWhatTheSystemIsToMount`. `TestKnownBugAVolumeThatIsOnNoRecordPassesForWiped` has what is left.

**Cost.** A new disk of which only a directory is mounted counts as a missing volume, until the record is deleted.

**A later attempt,** on 2027-01-10, looked for a witness other than the record, and found none that is worth its price.

| idea | what is wrong with it |
| --- | --- |
| Write into the configuration that the path is a mount | `init` writes that on another machine, before any volume exists. The replica may not write there, and its spare copies lie on the late volume or in `keys/rN.kept`. |
| Keep a second record beside the keys | Whatever loses `keys/rN.kept`, a fresh container or a fresh copy of the keys, loses that too. |
| Ask the label in the run directory | Volumes are late at a boot, which empties it. |
| With no record and no files, wait for a majority that serves | A majority whose machines were really replaced has the same bytes, and would never heal. |
