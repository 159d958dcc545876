# Volumes were given up too late, and too often

2027-01-09

**How it showed.** An independent tester of [the wait for a volume](a-volume-that-was-not-mounted-counted-as-wiped.md) found three faults on real processes. One disk that died in a blackout stopped all nine for good.
In a rolling reboot with a broken mount, every replica gave its volume up in turn, and the next boot with the volumes hid every write since. And old files under the volume of `log` passed for moved ones.

**Cause.** A volume was given up only while a majority served, which after a blackout waits for that very replica. A replica that had given up forgot it, and counted as sound for the next.
The copy of the record that vouched for `log` was not on its volume.

**Fix.** The majority needs only its marks and its data on sound disks. A replica remembers what it gave up until that is mounted or the record is deleted. Meanwhile it reports disk trouble,
to its peers too, so that only a minority can give up. No copy vouches for a directory within the data directory.

The same tester then lost a write: a volume that came back at a blackout counted as sound at once, so a second late replica gave up the only copy. It now counts only once its replica serves again.
These rules still lost writes, and [were replaced](a-volume-that-is-given-up-is-one-more-old-disk.md).

**Test.** `TestAVolumeThatWasGivenUpIsRememberedUntilItIsBackOrStruckOut` and `TestWhatAReplicaWaitsFor`.

**Cost.** A blackout that kills a disk takes 20 s longer. A new disk that is mounted from a deeper directory than the old raises the alarm until the record is deleted.
