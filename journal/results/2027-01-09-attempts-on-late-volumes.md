# Attempts on late volumes

2027-01-09, commit `a3a60bb`. A tester who had not written [the rule for files out of reach](../storage/files-out-of-reach-are-a-machine-that-is-off.md) ran about 60 groups of real processes on real mounts,
most with a writer whose confirmed keys were all read back. A volume was a tmpfs, and a power cut was a kill and the loss of the run directory.

**Found and mended:**

| case | before | after |
| --- | --- | --- |
| An older copy of the whole directory, keys included, is mounted over three running replicas | [14 writes lost](../bugs/a-record-that-was-covered-or-damaged-gave-hidden-files-up.md) in one run of two, and an epoch in both | all move in turn, in the epoch |
| The records of a majority on hidden files are overwritten with noise | 55 writes lost | none |
| Newer disks take the place of old ones between two processes | [last copies overwritten](../bugs/one-whole-file-system-passed-for-another.md) | set aside |
| Empty file systems are stacked on the volumes of a stopped group | 24 writes lost | it waits, and says why |
| The same under a running group | an epoch | all move in turn |
| Three replicas with volumes restart with damaged records | an epoch, 9 times of 9 | once, when killed within a second of the first start |

**Found and open.** A late disk whose only newer writes came just before a power cut is overwritten, and not set aside: 5 runs of 5, and 2 of 2 with the release before. With 0.2 s between the write and the cut it was set aside.
The mark has no seal on such a write, and to set aside every unsealed tail would raise an alert for writes that nobody confirmed. It [has been mended since](../bugs/a-late-disk-dropped-a-write-that-it-had-not-sealed.md).

**Held:**

- Seven kills and power cuts, of one or all, 0.3 to 4 s into a move of all three. In the three of all, the group waited until the volumes that `/readyz` named were unmounted. No write was lost.
- Lazy unmounts of all volumes, with and without old files below, and with kills. Copies stacked on three and five replicas. Read-only copies, which stopped only the first to move.
- Nine kinds of damage to the record or its directory, with and without volumes. None needed an operator. A full directory cost nothing. A read-only one stopped the group once all were mounted over, until it could be written.
- No `/etc/fstab`, and one of random bytes. One that is a directory stops a first start, and says so. One that is a pipe stops it in silence. A table of mounts that turns to garbage did not stop a running group.
- A move to a copy and to an empty disk, one replica at a time. Links that lead nowhere on two of three. `up`, twice.
- The upgrade from format 6, with volumes, without, and with one that had been given up. No epoch opened.
- The unit's sandbox, built by hand: another user, a read-only root, directories mounted on themselves, and `hidepid`.

A replica whose keys lie on a read-only file system, with no writable `rN.kept`, does not start. The release before did. That is by design, and an upgrade step.

**Not tried:** systemd itself, real containers, block devices, automounts and network file systems, and power cuts that drop unsynced bytes. The simulator has no mounts. The wait before a move is in package `consensus`, with three mutants that named tests catch.
