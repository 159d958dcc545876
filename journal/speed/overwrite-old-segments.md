# Overwrite old checkpoint segments, because deleting them stalls the log

2027-01-04

**Problem.** At 50,000 operations a second on one machine, a second's p99 was 12 to 15 ms between checkpoints, and 30 to
160 during a checkpoint.

**How we knew.** Timing each actor's messages showed that the log's two synced writes took 8 to 20 ms, in place of 1.5.
The whole system was too noisy to say why, so we wrote a page of Go. Nine goroutines each make two direct synced writes
every 2 ms, as the log does. Nine more write segments of 16 MiB in various ways.

**Options.** Cells are the p99 of the first nine goroutines' wait in ms, in two runs on a busy machine. With nothing
else written it was 2.5 to 6.

| segments are written | 180 MB/s in all | 570 MB/s |
| --- | --- | --- |
| as they were: a synced MiB at a time, and old ones deleted | 15; 14 | 21; 20 |
| the same, with the nine out of step | 7; 7 | |
| a quarter of a MiB at a time | 14; 13 | |
| not synced, but sent on with `sync_file_range` | 10; 11 | |
| past the page cache | 10; 12 | |
| over old files | 3; 3 | 5; 5 |
| into new files, with none deleted | 3; 3 | 5; 5 |

**Choice.** An emptied segment is renamed as a spare, and a later segment is written over it. The file system tells the
device to discard what is deleted, and every write waits behind that. Cheap flash is known for the same. In whole runs
of the real system the gain is small or none (see below).

**Wrong guesses.** We had [tried writing more slowly](relay-votes-through-the-leader.md), with no clear result, and had
put the tail down to nine replicas on one disk. Then we guessed at the syncs, or the allocation of blocks. The table's
last row shows that it is neither.

## Reusing a segment

A spare's old table must be invalidated first, and synced. Otherwise after a power cut it would vouch for blobs that are
gone, and hide the blobs that are there. The old frames can stay, since each can be verified alone. Spares are at most a
sixteenth of the files, and are the first to go on a full disk.

## Three smaller changes

- **A save is spread** over six tenths of its interval, or 6 s, with jitter. That leaves a restart about 3 s more log to
  replay, so a save is quick again while any replica heals.
- **All nine took their snapshot at the same position,** and paused for 20 ms. They had to fault in 20 MB for the copy
  of the tree, and to wait for the checkpointer's lock, once for 87 ms. Now the last snapshot's memory is used again,
  and the snapshot is handed over without that lock.
- **The scrubber had emptied the page cache.** It read one segment in eight from the device by evicting it, and long
  cold reads bypass the cache, so nothing ever came back. In time each replica read 40 MiB/s from the device for ever.
  The scrubber now evicts nothing, and reads cold files a quarter as fast.

## In the real system

The machine was quiet, and the group and the load kept it three quarters busy. Each replica had this many log writes of
over 4 ms in 24 s: 519 and 555 before, 443 with spares, and 259 to 306 with the spread save as well. The p99 of such
short runs was 39 and 55 before, and 25 to 39 after.

In whole runs p99 was 29, 23 and 27 against 67, 29 and 34 on fresh groups, with one busy host on each side. Just after
the peaks it was 119, 52 and 26. The worse two of those had stalls of 112 and 68 ms that we have not traced. A guess is
the files that a peak leaves to be deleted, which are more than the spares.

**What is left** on one machine is mostly the queue for its processors. With six processors for each replica in place of
three, one run gave a p99 of 20, but that [costs a fifth more at the peak](cut-cache-misses-and-packets.md#not-kept). An
entry every millisecond under the hub (34), smaller slices (39), and no scrubbing at all (26) were within the noise.
Collecting garbage a tenth as often was far worse (78), since fresh memory is so costly.

## Go's monitor thread

One thread of each replica made 14,000 context switches a second, and took 9% of the replica's time. It was the
runtime's monitor. That thread sleeps for 20 µs at a time for as long as it keeps taking processors away from blocked
system calls, as it does for each write to the log. Linux lets a sleeper be woken late, by a *timer slack* that threads
inherit. Cells are two runs of 8 s on a busy machine, taken in turns.

| slack | CPU at 50,000 ops/s, µs/op | p50, ms | p50 of one client alone, ms | that client's CPU, ms/op |
| --- | --- | --- | --- | --- |
| 50 µs, as usual | 258; 277 | 6.9; 8.0 | 3.9; 3.7 | 23; 21 |
| 1 ms, for the monitor alone | 224; 246 | 6.1; 6.9 | 3.8; 3.8 | 16; 15 |
| 0.5 ms, for every thread | 225; 236 | 7.2; 7.0 | 3.8; 3.8 | 15; 17 |
| 1 ms, for every thread | 223; 227 | 8.1; 7.7 | 3.6; 3.6 | 16; 17 |

Slack for the monitor alone is best, but setting another thread's slack takes a privilege. So the supervisor sets 0.4 ms
for the whole worker, in one line. A blocked call now keeps its processor for up to a millisecond, so a worker has at
least three processors even on one core.

## When four replicas come back

In the second in which four restarted replicas asked for their log, p99 was 240 to 370 ms. Each fetch read a hundred
cold records one by one, last first, and the log writer served all queued fetches before its next write. With four
replicas away, every request needs each of the other five. Now the log writer announces a fetch's reads to the kernel
together, and serves one fetch between two writes. In the next run no second of that recovery had a p99 over 60.
