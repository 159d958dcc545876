# Saves get only what the log leaves of a slow disk

2027-01-08

**Problem.** Under `writes` at 50,000 ops/s a write of the log waited 66 ms at p99, on a disk that was busy for only three quarters of its 40 MiB/s.

**How we knew.** From the replicas' own timing, and from how a throttle works. It gives out a budget for each 100 ms. A savepoint of 5 MB takes all of that in a few milliseconds, and the log then waits for the next.
[Small writes](what-a-changed-byte-costs-the-disk.md#small-writes) help only on a device that is slow at every moment. A flash card with a buffer, or a cloud's volume, is more like the throttle.

**Options.** (1) Learn the disk's rate from the log's stalls. But one hiccup of a fast disk would then slow a bulk load. (2) Spread each savepoint until the next is due. That needs no rate, but nearly doubles what a start must replay.
(3) Keep the log and the saves together to 36 MiB/s, whatever the disk. Only the third was built.

**Choice.** The third, in `disk.Pacer`. Nothing is paced while the log is idle, or itself takes over 15 MB/s, or the checkpointer is behind or fetching. So a fast disk loses nothing that matters, and a slower one than 40 MiB/s gains nothing.

Nine replicas on cheap links and disks, `writes` at 50,000 ops/s, freshly loaded. Each row is one run, in turns. The new build also had [a cheaper checkpointer](the-cursor-reads-from-memory.md), so this is not the gain of pacing alone.

| state | build | failed | p50 | p99 |
| --- | --- | --- | --- | --- |
| 100 MB | before | 57% | | |
| 100 MB | paced | none | 85 | 174 |
| 2 GB | before | 65% | | |
| 2 GB | paced | none | 80 | 197 |

The log's writes that took over 10 ms then came to 1 to 3% of the time.

**Wrong guesses.** That a benchmark which lets every save finish at once shows the wear. In a real replica a checkpoint often falls due while a savepoint is being written. Its changes then came with no copies, so they and those of the next savepoint
were written whole. Pacing would have made that the rule. A checkpoint's savepoint may therefore queue behind another.

**Long runs are not shown.** Two of `writes` at 1 GB, for five minutes, failed 27 to 98% in each window, while the host took a fifth of the machine's time on average. The log's slow writes were at most 7% of the time there, in the last minute.
By arithmetic `writes` needs about 39 MB/s once the files are full, so its saves will often be overdue, and then unpaced. Of five windows of `grid` at 100,000 ops/s with 300 MB, on the same hosts, two failed none, with p99 141 and 150 ms, and three failed 43 to 96%.

**Since then** [five slow seconds were seen to be enough](../results/2027-01-08-after-all-nine-are-starved.md) for such failures, with young files.
