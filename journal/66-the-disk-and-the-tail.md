# It was not the writing but the deleting

**Problem.** At 50,000 operations a second on one machine, a second's p99 was 12 to 15 ms between checkpoints and 30 to 160
during one. Timing each actor's mail showed where: the log's two synced writes took 8 to 20 ms, in place of 1.5. We had
[tried writing more slowly](50-hub.md), with no clear result, and had put it down to nine replicas on one disk.

**Method.** The whole system was too noisy, so we wrote a page of Go. Nine goroutines each make two direct synced writes
every 2 ms, as the log does. Nine more write segments of 16 MiB in some way. Cells are the p99 of the first nine's wait in
ms, in two runs on a busy machine; with nothing else written it was 2.5 to 6.

| segments are written | 180 MB/s in all | 570 MB/s |
| --- | --- | --- |
| as they were: a synced MiB at a time, and old ones deleted | 15; 14 | 21; 20 |
| the same, with the nine out of step | 7; 7 | |
| a quarter of a MiB at a time | 14; 13 | |
| not synced, but sent on with `sync_file_range` | 10; 11 | |
| past the page cache | 10; 12 | |
| over old files | 3; 3 | 5; 5 |
| into new files, with none deleted | 3; 3 | 5; 5 |

Our guess had been the syncs, or the allocation of blocks. The last row shows that it is neither. The file system
tells the device to discard what is deleted, and everything waits behind that. Cheap flash is known for the same.

**Choice.** An emptied segment is renamed as a spare, and a later one is written over it. Its old table must be spoiled
first, and synced, or after a power cut it would vouch for pieces that are gone and hide those that are there. Its old
frames can stay, since each proves itself. Spares are at most a sixteenth of the files, and the first to go on a full disk.

With that, three smaller things.

- **A save is spread** over six tenths of its interval, or 6 s, with jitter. That leaves a restart about 3 s more log to
  replay, so a save is brisk again while anybody heals.
- **All nine took their snapshot at the same position,** and for 20 ms: to fault in 20 MB for the copy of the tree, and to wait
  for the keeper's lock, once for 87 ms. Now the last snapshot's memory is used again, and it is handed over without that lock.
- **The scrubber had emptied the page cache.** It read one segment in eight from the device by evicting it, and long cold reads
  go past the cache, so nothing ever came back. In time each replica read 40 MiB/s from the device for ever. It now evicts
  nothing, and reads cold files a quarter as fast.

In the real system, on a quiet machine that the group and the load kept three quarters busy, each replica had this many log writes
of over 4 ms in 24 s: 519 and 555 before, 443 with spares, and 259 to 306 with the spread as well. The p99 of such short runs
was 39 and 55 before, and 25 to 39 after. In whole runs the gain is small or none: 29, 23 and 27 against 67, 29 and 34 on fresh
groups, with one busy host on each side, and 119, 52 and 26 just after the peaks. The worse two had stalls of 112 and 68 ms that we have not traced. A guess
is the files that a peak leaves to be deleted, which are more than the spares.

**What is left** on one machine is mostly the queue for its processors. With six for each replica in place of three, one run gave a p99 of 20,
but that [costs a fifth more at the peak](57-cost-of-a-call.md#not-kept). A hub's entry every millisecond (34), smaller slices (39),
and no scrubbing at all (26) were within the noise. Collecting a tenth as often was far worse (78), since fresh memory is so dear.

## Go's monitor

One thread of each replica made 14,000 context switches a second, and took 9% of its time. It was the runtime's monitor, which naps
for 20 µs at a time for as long as it keeps taking processors away from blocked calls, as it does for each write to the log. Linux lets a
sleeper be woken late, by a slack that threads inherit. Cells are two runs of 8 s on a busy machine, taken in turns.

| slack | CPU at 50,000 ops/s, µs/op | p50, ms | p50 of one client alone, ms | that client's CPU, ms/op |
| --- | --- | --- | --- | --- |
| 50 µs, as usual | 258; 277 | 6.9; 8.0 | 3.9; 3.7 | 23; 21 |
| 1 ms, for the monitor alone | 224; 246 | 6.1; 6.9 | 3.8; 3.8 | 16; 15 |
| 0.5 ms, for every thread | 225; 236 | 7.2; 7.0 | 3.8; 3.8 | 15; 17 |
| 1 ms, for every thread | 223; 227 | 8.1; 7.7 | 3.6; 3.6 | 16; 17 |

The monitor alone is best, but to set another thread's slack takes a privilege. So the supervisor sets 0.4 ms for the whole worker, in one
line. A blocked call now keeps its processor for up to a millisecond, so a worker has at least three even on one core.

## When four come back

The p99 of the second in which four restarted replicas asked for their log was 240 to 370 ms. Each fetch read a hundred cold
records one by one, last first, and the scribe served all that were queued before its next write. With four away, every request
needs each of the other five. Now it announces a fetch's reads together, and serves one between two writes. In the next run no
second of that recovery was over 60.
