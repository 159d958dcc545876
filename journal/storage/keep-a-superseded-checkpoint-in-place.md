# A superseded checkpoint stays in the checkpoint store, and a file with its log keeps it there

2027-01-05

**Problem.** A lossy epoch outranks every older log. A replica that joined one kept the last 64 MiB of its log, and let
its checkpoint go. So if five replicas were wiped and the other four came back 15 s later, four complete copies of the
data were deleted in favour of an empty state. Nine machines that started before their volumes were mounted could do the
same.

**How we knew.** By reading, and then on nine real processes: after that sequence the group has none of its 600 keys
(`TestLateSurvivorsExportABackupWithEveryKey`). The old `export` could print only requests from the log.

**Options.** Only the last was built.

1. *Write a backup from memory before joining.* A replica that has just returned has no state in memory. It would have
   to load and replay first, and write a whole copy, while the group may need its vote.
2. *Copy the checkpoint's files.* Up to twice the state, since the checkpoint store keeps that much.
3. *Hard links.* The checkpoint store and the log write over files that they have emptied, so both would have to know
   about links.
4. *Go on keeping the checkpoint where it is,* and copy only the log. The checkpoint store already keeps any root that
   it is told to, and shares blobs between roots. With 1 GiB of keys this copied 10.7 MB, and the replica served 1.2 s
   after it started.

**Choice.** The fourth. A superseded history is one file with the log, and the checkpoint's root in its name. The
checkpointer lists that directory each time that it is told what to retain, so there is no other state, and deleting the
file frees the checkpoint. `keelhaul export` opens the checkpoint store read-only, loads and replays, and writes an
ordinary backup.

**Wrong guesses.** The first design had the log writer notice that its mark moved to a new epoch. But the mark may be
lost, or belong with other data than is on the disk, and by then the checkpointer may have let the checkpoint go. The
first version that ran also counted records that a replica had only fetched ahead, and so called a complete export
damaged.

## When a replica sets its history aside

Every entry names the last lossy reset in its log, and the last entry that this reset kept. So a replica can judge its
own history even if the reset was trimmed long ago. It sets nothing aside after a lossless reset, or if its last entry
is of the same ballot as the kept one and no later. Otherwise it does, even though an entry of an earlier ballot is
nearly always kept as well: a needless copy costs disk and an alert, and a missing one costs data.

It does so on first hearing of the new epoch. Every write to the log carries the instruction until a write has
succeeded, and the log writer carries it out first. So a disk that has an entry of the new epoch has the file too, and a
crash at any point only repeats the work. If the file cannot be written, the write fails, and the replica stays out as
it does with any full disk.

## What is deleted first

Always keeping the newest would let an empty epoch push out the real data. Always keeping the largest would let a
forgotten history from last year push out today's. So the main history is the newest that is at least half as large as
the largest. Up to three others stay if they fit in 256 MiB together.

## Measured

One run, on a busy shared machine: three replicas with 3.9 million keys (1 GiB), two wiped, and the third back after
15 s. The new epoch was then filled with as many other keys, and took 20,000 operations a second.

| | |
| --- | --- |
| the export, beside the serving replica under that load | 12.6 s, and 1.6 GiB of memory |
| against a backup taken before the fault | the same size, keys and index; 50 bytes differ (a backup holds its time, under two checksums) |
| most disk on the replica with the history; on one without | 3,272 MiB; 2,791 MiB, for a state of 1,304 MiB |
| 10 s after the file was deleted | 1,938 MiB |

The checkpoint store has room for two checkpoints anyway, and the history takes most of its space from that. But if each
checkpoint rewrites nearly every chunk, there are three copies and the cleaner's seventh, which is over three times the
state. That case was not run.

## What it does not cover

- A state that is left only in memory, after its disk was lost.
- Nine disks that all go back together. The group then serves the old epoch until a client shows a seal. If that was the
  late mounting of all nine volumes, what the empty epoch wrote lies under the mount points, and no replica sees it.

## A test that depended on speed

`TestLateSurvivorsExportABackupWithEveryKey` failed once on a busy machine with "has no checkpoint". It slept for a second
before it killed the replicas, and assumed that a checkpoint had been saved by then. With saving held back until eight seconds
after the last write, it gave the same message: the history that was set aside started from the empty state, which is valid,
but is not the case that the test is for. The test now reads the survivors' marks, and waits until they name a checkpoint
and the last write. With saving held back in the same way, it waited 13 s and then had its checkpoint.
