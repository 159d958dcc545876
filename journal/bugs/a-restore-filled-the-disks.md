# A restore that did not fit the disks left the group down

2027-01-10

**How it showed.** A tester of the operator's tools restored 191 MiB, which was within the quota, onto disks of 150 MiB. The restore failed, and the group served nothing until its disks were enlarged.

**Cause.** Only the quota was checked. The staged keys are dropped only by a new epoch, and a full disk cannot take one.

**Fix.** Each replica tells a client with all rights how much its disk has free, and which disk that is. Before anything changes, `restore` and `import` ask all members.
If one is short, and no majority is known to have room, they refuse. Replicas that share a disk, as those of `keelhaul up` do, need the sum.

A replica needs three times the data, and 48 MiB. We measured the growth of one replica's directory, every 50 ms, during a restore into an empty group:

| data | values | growth |
| --- | --- | --- |
| 64 MiB | 224 B | 145 MiB |
| 536 MiB | 224 B | 1,178 MiB |
| 145 MiB | 30 B | 276 MiB |

A minority that is short only gets a warning. Otherwise one full disk would bar the recovery of a region.

The first version counted only free bytes. A second tester then had a takeover refused because its own drill had left 87 MiB of log and checkpoints, which the replica would have used again.
So a replica's own files count, beyond three times its present state. A takeover is only warned, since a waiting reserve has nothing to lose, and `--ignore-room` overrules the estimate.

It also refused a group's own backup of 1.1 GiB on a disk of the manual's size, where it takes next to nothing. Such a disk now passes for the group's own backup. If nearly every key of several GB has changed since, that may not be enough.

**Test.** `TestARestoreThatWouldFillTheDisksIsRefused`, `TestARestoreNeedsRoomOnAMajorityAndCountsADiskOnce`.

**Cost.** A restore that would just have fitted is refused.
A gateway or an earlier program cannot say how much room there is, and the command then warns and goes on. Another program can still fill a disk during the restore.
