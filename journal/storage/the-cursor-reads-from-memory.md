# The cursor takes its chunks from memory, and busy chunks have files of their own

2027-01-08

**Problem.** The checkpointer was a third of a replica's processor time. Its cursor read about 2,000 times a second from a disk that allows 3,000, and a changed byte cost about 7 on disk.

**How we knew.** From profiles of real replicas, and from `BenchmarkWear`, once that counted its bytes by kind.

**Options.** For the cursor's chunks: (1) the disk, as before. (2) The snapshot of a checkpoint. But later patches would still name the old places, and a cold start goes by those. (3) Memory, in order of slot. That frees no file
for a whole round, unless the files are in that order. (4) Memory, for the slots that the oldest file's pieces were last pinned for. Only the last was built.

**Choice.** The fourth. The next savepoint takes those slots for changed. The old file dies when the older checkpoints do, so nothing is read, no patches are searched, and no older version is moved. The cleaner is left for what the cursor misses.

These are MB/s for `grid` at 2 GB, from single runs at a thirty-second of the scale, with the files at full size. The map is left out, since the scale doubles it: at full scale it is 1.0. So is the log.

| | history | patches | whole chunks | nodes | tables | parity | files over state |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 3.09 | 3.04 | 2.42 | 1.55 | 1.09 | 0.25 | 2.95 |
| the cursor from memory | 3.09 | 3.04 | 2.41 | 1.55 | 1.19 | 0.24 | 2.81 |
| and busy chunks apart | 3.10 | 3.09 | 1.56 | 1.47 | 0.97 | 0.27 | 2.82 |

The first change saved 1,900 reads a second, and 5,900 under `writes`. The cleaner then moved nothing at all. The last row had a checkpoint every 21 s, and the others every 19.

**Busy chunks.** Two thirds of the patches are replaced within seconds, but lay among the lasting ones for a whole round of the cursor. A patch is taken for busy if the last one is in the newest thirty-second of the files, and it replaces that one or that was busy too.
A twelfth gained nothing. Such a file's survivors are renewed once they would fill an eighth of it; waiting for a sixteenth took the files over their budget. This [lost before](save-patches-and-not-whole-chunks.md#figures), when each survivor had to be read and moved.

**Checkpoints come at a twentieth of the state.** In real replicas they came every 12 s, by their work, and each walks every chunk on all replicas at once. At 11 s in place of 6, `writes` has 3.3 MB/s of nodes in place of 5.2.
It costs whoever fetches a checkpoint up to twice the replay.

**Processor time,** in cores at 50,000 ops/s, from runs side by side at half the scale, for 420 s:

| | cores |
| --- | --- |
| before, and without huge pages, which a real replica has | 0.228 |
| the above but for the checkpoints, and a table that finds a file by its number | 0.170 |
| one flush for all streams, chains followed 64 abreast with real prefetches, and two passes fewer for each patch | 0.129 |

**Wrong guesses.** That every whole chunk in the lasting files should count against the cursor's debt. Once the files were over budget the cleaner's moves paid it, the cursor stood still, and the files stayed over budget.
And a test found that a renewed chunk's old base could be deleted before the copy was durable, if its checkpoint was let go just then. No held checkpoint could lose by that, but every file of the chain waits anyway.

## Smaller steps, and two that lost

- **A checkpoint rests 30 s for each GiB between its walks, and cached files are scrubbed at the pace of the others.** The same benchmark then took 0.102 cores, in a later run and so not side by side.
- **A long chunk counts for several changes.** With values of 50 KB a savepoint was due after 300 MB. That is by reading, and no such start was timed.
- **9,000 chunks to a savepoint lost** ("server: save after 9,000 changed chunks"). We expected 0.7 bytes and a quarter of the time. It gave 0.24, and 0.103 cores against 0.102, and would cost a start over a second.
- **A turn of two steps for a Save lost** ("checkpoint: shorten a Save's turn"). A slow replica's log grew to 41 times the usual in the simulator. With 8 steps, as with 32, it is 26 to 28.

The story that cuts the power at each step of saving never reached the cursor, as its coverage showed, so a second one ages the files first. And a start after each of 500 power cuts found a chunk twice only by its hash:
a spare that is being written over brings dead chains back, at other places. That costs time, and loses nothing.

## Real replicas

One replica with 2 GB served `grid` at 50,000 ops/s for half an hour, through Keelhaul's client and with no caps. A build that counted its writes gave these for minutes 12 to 22, for each changed byte. The changed bytes are worked out from history's.

| history | patches | whole chunks | nodes | map | tables | parity | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1.26 | 1.13 | 0.77 | 0.51 | 0.41 | 0.27 | 0.16 | 4.5 |

A lone replica makes too many entries to show the log. In a group of nine, the log took 1.55 and the mark 0.35. That is **6.4 before the file system's own writes, so the aim of 6 is missed.**
The files were still growing slowly at 6.4 GB, when other work had taken the cores, so `wear` never gave its own mean. Memory was 3.9 GB.

Three small replicas under `writes`, on full cores, gave their devices 3.0 bytes for a changed byte with values of 50 KB, once the files had stopped growing. With values of 30 B it was 7 to 8, and up to a fifth of the requests failed in that crowd.
At 2 GB the benchmark gives 9.2 for those, without the log.

An idle group of three wrote 0.51 GB a day in a window of 100 s, and 0.30 with `lazytime`. The difference is ext4's journal of the files' times, which a program cannot turn off. Writing one slot of the mark would save a third,
but then one bad sector could cost a vote.

What is left, by arithmetic: keys that share their prefixes in history, 0.2; checkpoints at a tenth, 0.2; a map that is rewritten half as often, 0.1.
