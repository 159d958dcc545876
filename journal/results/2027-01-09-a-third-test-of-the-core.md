# A third test of the core

An independent tester of the core, a model, tested the unchanged programs of `3aab954` as separate processes. Aimed tests found four ways to lose confirmed writes, all with volumes that are not mounted.
The recorded loads showed no wrong answer, and no loss but the announced ones after damage to a majority.

## What was tried

Groups began with 1 to 5 or 9 to 12 replicas, on four cores. Under load each replica had its own network namespace and disk image, of ext4, XFS or Btrfs, and a power cut dropped its unsynced writes. Some runs mixed in the 386 program.

| test | result |
| --- | --- |
| 17 recorded loads, with the faults of [the second test](2027-01-09-second-test-of-the-core.md), often two in a row. New were storms on a bare majority, partial meshes, silent power cuts, devices that fail writes, frozen disks and a lack of descriptors. | No wrong answer in 463,263 calls |
| 55 rounds of overlapping faults and changes of members, 21 of them with missing volumes | No stale read, and no loss that an epoch did not cover |
| 95 rounds of damage to every replica's files, often with a second fault soon after | Outside the listed ranges, each state was one that once was, and no older than its epoch said |
| States with keys of 128 KiB, values of 1.5 MB, zeros, or copies of the replica's own files, through kills, refills and restores | All matched a model |

## The calls recorded

The checker compared answers with one watch's history and with real time: 151,578 confirmed writes, 8,745 leases, 7,010 holds of locks and 2,142 watches. 11,377 answers fell outside that history, so only their stamps were checked.
It caught all 20 wrong answers that were planted in one record. The new direct checks rejected all 32 wrong observations that they were given; the older direct checks had none planted.

Six records first failed on time, with overloaded cores, and had no wrong answer. One was the test's own mistake, and another counted a stall while faults went on.
All passed when run again, on quieter cores and four of them without the 386 program. Only the reruns are counted.
One more walk stopped in a known wait for a volume. A trial lost data because the test had not synced its own copies of checkpoint files; with the sync, that did not recur.

## Finds

Each was shown in a group of three. An epoch announces each loss.

| what happens | repeated | control | cause |
| --- | --- | --- | --- |
| A replica gives its volume up, refills onto a tmpfs, and votes. After a blackout, **one wiped disk loses a write.** If `member remove` has left only that replica, all keys go. Both follow the step that `/readyz` advises. | 3 of 3 each | right if the volume was mounted | A displaced replica counts for commits and is `Ready`, whatever file system lies below. |
| With no record, replicas **serve old files that lie under a mount point,** though `/etc/fstab` lists it. | 3 of 3 | they wait if nothing lies there | `listed` skips a path that exists. |
| Replicas that wait for their volumes cannot read their records for 4 s, and **open the empty state.** | 4 of 4 | right with no error | `volumes.read` takes an unreadable record for none. |
| Volumes are mounted under replicas that went on without them, with no record. **Nothing is set aside,** though the limits say that the data stays untouched. In one run, 120 MB of writes overwrote every copy of a value. | 4 of 4 | all set a history aside if they are stopped first | By reading, a new mount looks like damage, and only a start looks for a history. |

## Leads

- With the 386 program, 70 MiB and overloaded cores, healing took up to 57 s, and 31 s in a group of one.
- With keys of up to 128 KiB that begin alike, a restart of about 65 MB took 14 s in a group of one. An overloaded group of three took 40 s with a refill.
- While the group was restarting, `member evict` in an outdated copy of the directory said that it had never had a member, which it had.
- By reading: `member replace` can make displaced replicas a majority; with one free descriptor a review can record that there are no volumes; and a directory that `/etc/fstab` binds on itself never counts as mounted.
- Not tried: wrong clocks, slow or lossy links, packages and systemd, and states of gigabytes.
