# Times to heal on one machine and one disk

2027-01-04. This page records the runs as they were written up then. The code has changed since, and
[HEALING.md](2027-01-07-healing-in-summary.md) has the latest measurements.

The group was nine replicas with 2 GB of records (2.5 GiB with their history) and 50,000 requests a second on offer, unless a run
says otherwise. Times run from the end of the fault until all nine serve from their own state. The promise is 30 s. No run gave a
wrong answer, or lost a write without a new epoch.

`keelhaul-lab torture SCENARIO... --preload 2048 --rate 50000`. Half of its requests are writes spread evenly over all
the keys, the worst case for checkpoints and for replay. All nine replicas and the load shared one busy 32-core machine
and **one virtual disk**. Each row is a single run, at `40fcb6f` unless marked.

| scenario | seconds | writes stalled | new epochs | |
| --- | --- | --- | --- | --- |
| `overflow-live` | 0.3 | 0.3 s | 1 | one reset, with the data whole |
| `pause-leader-and-one` | 0.6 | 0.16 s | 0 | one change of leader |
| `counters` | 9.5 | 0.25 s | 0 | a paused leader is replaced as quickly as ever |
| `split-digests` (`b2a0f3b`) | 13.8 | **10.6 s** | 0 | cured by replay on all nine, with no reset |
| `rot-everywhere` | 15.9 | 13 s | 0 | 1.0 MB fetched; it restarts all nine |
| `minority-destroyed` | 21.2 (`b2a0f3b`); **35.1** (`abd84cb`, just after 38.1 at `29ce469`) | 0.8 s; **4.7 s** | 0 | |
| `five-destroyed` | 27.1 | 35 s, with the fault's 9 | 1 | all the data was kept |
| `all-destroyed` | 16.8 | 27 s, with the fault's 10 | 1 | |
| `doubt-waits` | 1.2 | for as long as the doubt | 0 | |
| `doubt-gives-up` (`406c08a`) | 3.3 | 19 s | 1 | |
| `random`, 33 faults (`406c08a`) | 15.7 | 15 s | 0 | outages of all nine among them |
| `minority-everything` | **over 30, after 6 of its 24 faults**; and see below | 1.4 s | 0 | |

## The misses

- **Nine replicas on one disk.** Under even writes their checkpoints alone take 450 to 900 MB/s of a disk that gives 500 to 1,500.
  `destroy` then writes 20 GB of random bytes, and in the 35 s run the disk did little else for 14 s.
- **`minority-everything` still fails there, and no less often.** It hits the same four again as soon as they serve, or after 30 s, so one
  miss brings on the next. Two further complete runs, on a busy machine, each missed 8 of the 24 faults, and passed the bound on memory of
  4,352 MiB: 4,518, and after a fix at least 4,390. A third, at `abd84cb` after another fix, missed most of its faults, and was stopped
  near its end when it filled the machine's disk, so it has no verdict. Whether a change of ours or the host's disk made that one worse is not known.
- **A slow machine gains slowly on the writes.** Replay is one thread, at 2.5 to 7 times the rate of `grid`. At an earlier commit, one
  machine that lost 28% of its time to its host took 98 s to be refilled under even writes, and reached 4,914 MiB.
- With four followers killed under even writes, writes stalled for 84 ms, against a limit of 50 (81 at `29ce469`).
- **Split digests stall writes for 10 s**, since all nine load and replay. A reset would be quicker, but would have to
  believe one of nine wrong states.
- A flipped bit in a stopped replica cost 10 MB under this load, against a limit of 1 MiB: `repair_bytes` counts the log
  that it missed while it was down.
