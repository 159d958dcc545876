# One replica at 2 GB and at 20 GB

2027-01-08

One replica had four cores, and a disk of 40 MiB/s and 3,000 operations a second whose image was in memory. `bench/measure` offered it all of `grid`, at 50,000 ops/s through etcd's API, over 200 plain connections on loopback.
The build was `3b33526` with [repairs that rest](../healing/repairs-rest-together.md) and some timers. The data was freshly loaded. Each figure is one run, and the sizes ran side by side on a quiet machine of 32 cores.
`ad3443f` was not run. No answer was wrong, and no lease was lost.

| | 2 GB | 20 GB | aim |
| --- | --- | --- | --- |
| loading, s | | 390 | |
| failed in 60 s; p50 and p99, ms | not kept | none; 4.9 and 15.5 | none |
| memory, GB | 3.25 | 26.1 | 3.5 and 30.5 |
| files, GB, before their full size | 3.5 | 28.4 | 7 and 61 |
| first write after a power cut, s | 4.6 | **10.2** | 10 |
| share of the load 30 s after it | **79%** | **about 60%** | 80% |
| a new member's refill, s | 19 | 86 | |
| a backup into a pipe, s | 26 | not ended after about 90 | |
| a restore into a new group, s | 67 | not ended after 430 | |

**The first write at 20 GB missed its aim by 0.2 s,** and that with four cores and young files. The savepoint was resumed after 0.9 s at 2 GB, and 2.3 s at 20. The replay then took 2.9 and 6.3 s, for 155 and 270 entries.
The whole store was open after about 8 and 34 s. A lone replica takes all the reads, where one of nine takes a ninth, so it meets more cold chunks.

The last three rows had no load and no caps. The refill and the backup ran at once, from the same replica, and the new member ended with 3.2 and 25.7 GB of memory.
The restore was of a made-up backup, on a real disk, with four cores for the command and the replica together.

**Neither a backup nor a restore has been seen to end at 20 GB.** The run's time ended during the backup. The script stopped the restore when the shared machine ran short of memory or disk; the replica then had 25.6 GB of memory and 24.3 GB of files.
In proportion to 2 GB, they would take 4 and 11 minutes.

## Power cuts at the steps of a save

`keelhaul-lab torture power-cut-saves power-cut-maps --replicas 3 --preload 100 --rate 1500` ran on the same code without the timers. Every check held through 17 blackouts.
Six came just as pieces or a map had been written, and four with a minority's pieces old, torn, garbled or missing. One came at once after another, and five with every map old, scribbled on, torn, garbled or missing.
Every check held again at `29265a2`, with other seeds.

## A restart of a small state

Three replicas on two cores had one key and 45,000 entries, and all were killed and started three times. **The aim of a first write within 3 s is not met reliably.**
At `dc68c66` it took 2.7 s in one run, and 3.0 to 4.6 in two on a busier machine. Beside those two, `29265a2` took 3.0 to 4.1, and in a run of its own on a crowded machine 3.9 to 4.6.
