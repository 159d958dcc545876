# Healing, in summary

2027-01-07. This was a page of the manual at `ad3443f`.

The promise is that every live replica serves from one agreed state within 30 s of the last fault. The aim is 15 s, which only the quicker machines meet.

**On separate machines most faults heal within the 30 s. A power cut of all nine often does not, and eight wiped replicas with a corrupt
survivor did not. On one shared disk under even writes the promise is often missed.**

## Method

The group is nine replicas with 2 GB of records (2.5 GiB with their history), and is offered 50,000 requests a second. Each fault was run once, unless its
row gives several times. Times are in seconds from the end of the fault. *Serves* is the time until writes are acknowledged again, and *agrees* is the time until every
live replica serves from its own state. An empty cell was not recorded.

- *Nine machines* are 4-core virtual machines, whose speeds differ by up to two times. The load is [the `grid` mix](../../bench/README.md#the-workloads), and
  [an earlier summary](2027-01-05-promises-at-full-size.md#method) says how the runs were judged.
- *One disk* means `keelhaul-lab torture SCENARIO... --preload 2048 --rate 50000`, with all nine replicas and the load on one busy 32-core machine and one virtual disk.
  Half of the requests are *even writes*, which are spread evenly over all keys. That is the worst case for checkpoints and for replay.

No run in the table gave a wrong answer, or lost a write without a new epoch. [An earlier summary](2027-01-05-promises-at-full-size.md#known-misses) has the run that did.

## Results

Each group of rows names the commit that was measured, and links to the whole run. **The code has changed since each of these commits.**

| fault | serves | agrees | notes |
| --- | --- | --- | --- |
| **[Nine machines](2027-01-05-power-cuts.md), `a9df791`** | | | |
| four lose power | | 23.6 | writes stall for 0.11 s |
| all nine lose power | 17.5 | **33.2** | |
| the same, twice, with one starved machine | 25.8; 17.8 | 29.8; 28.3 for eight | **the starved replica did not catch up in 64 and 63 s** |
| all lose power, and again 11 s into the recovery, with the starved machine | **36.6** | **33.6** for eight | **the starved replica did not catch up in 113 s** |
| four lose power while the starved machine has no vote | 14.8 | 17.5 for eight | **the starved replica did not catch up in 64 s** |
| all lose power, and the leader stays dead | 17.9 | **46.0** | new epoch; all but one agreed after 18.2 s |
| all lose power, and two stay dead, with `old_disks = 2`, in two runs | 19.7; 25.5 | 29.3; 26.1 | new epoch |
| all lose power, and four stay dead for a while | 2.3 | 29.2 | the group waited for them, for 51 s |
| all lose power, and five stay dead for a while | 9.6 | 16.8 | the group waited for 135 s; no benchmark load |
| one returns on an old disk, with the other holders cut off | 6.2 | 8.3 | the group waited for the holders, for 52 s |
| one is replaced by an empty machine | 0.5 | 23.9 | no benchmark load |
| **[One machine, files in memory](2027-01-05-witness-on-one-machine.md), `2cc31eb`** | | | |
| the worst of 15 scenarios of corruption, partitions, pauses and kills | 9.9 | 10.9 | |
| eight wiped, and 300 bits flipped in the ninth's checkpoint | 17.4 | 18.9 | |
| the same blobs lost on all nine | 3.2 | 3.7 | with 100 MB |
| quick resets and a wipe | 1.5 | 2.6 | with 20 MB; 65 of 81 injections missed |
| **[Nine machines](2027-01-05-second-audit.md), `1dc636c`** | | | |
| the worst of 12 combined faults | 11.4 | 15.6 | |
| eight wiped, and 300 bits flipped in the ninth's checkpoint | **54** | **56** | before the fixes that the run on one machine had |
| **[Nine machines](2027-01-04-first-audit.md), `abd84cb`** | | | |
| partitions | | under 3 | |
| up to four killed | | 7 to 14 | |
| four with damaged memory, marks or disks, or with old, empty or foreign disks | | 6 to 18 | |
| all nine damaged | up to 9.2 | 7 to 27 | |
| five destroyed | up to 9.2 | 10 to 15 | |
| eight destroyed | 16.6 | 21 | |
| **[Nine machines](2027-01-04-an-hour-of-faults.md), `40fcb6f`** | | | |
| an hour with 89 random faults, on one to four replicas each | | 14.4 at the median | **four took over 30 s, and the worst 48** |
| **[One disk](2027-01-04-healing-on-one-machine.md), `abd84cb`** | | | |
| `minority-destroyed` | | **35.1** | writes stall for **4.7 s** |
| `minority-everything` | | **over 30** for most of its faults | stopped when it filled the machine's disk |
| **One disk, `b2a0f3b`** | | | |
| `split-digests` | | 13.8 | writes stall for **10.6 s**; no reset |
| **One disk, `406c08a`** | | | |
| `doubt-gives-up` | | 3.3 | writes stall for 19 s; new epoch |
| `random`, 33 faults | | 15.7 | writes stall for 15 s, in outages of all nine |
| **One disk, `40fcb6f`** | | | |
| `overflow-live` | | 0.3 | writes stall for 0.3 s; new epoch, with the data whole |
| `pause-leader-and-one` | | 0.6 | writes stall for 0.16 s |
| `counters` | | 9.5 | writes stall for 0.25 s |
| `rot-everywhere` | | 15.9 | writes stall for 13 s; 1.0 MB fetched |
| `five-destroyed` | | 27.1 | writes stall for 35 s, with the fault's 9; new epoch, with all the data |
| `all-destroyed` | | 16.8 | writes stall for 27 s, with the fault's 10; new epoch |
| `doubt-waits` | | 1.2 | writes stall for as long as the doubt lasts |
| **[One follower, no load](2027-01-04-flipped-bits-and-injections.md), `93c621c`** | | | |
| 1 bit flipped in its checkpoint | | 5.1 | 0.04 MB fetched; most of the time is the restart |
| 1,000 bits | | 6.2 | 3.1 MB fetched |
| 1,000,000 bits | | 14.7 | 1,721 MB fetched |

The last rows show that a repair fetches data in proportion to the damage. At the same commit, with a small state,
[a thousand injections into live memory](2027-01-04-flipped-bits-and-injections.md#a-thousand-injections-into-live-memory) gave no wrong answer and left no replica stuck. [Under load, 4,672 more](2027-01-06-the-third-check.md#blind-injections-under-load) gave a stock client two wrong values, and three left lasting damage. [Another 5,929](2027-01-07-the-last-check.md#blind-injections), with large values, lost no write, but corrupted eight values, and five left lasting damage.

![Bytes fetched and seconds until whole, against the number of flipped bits](../../docs/images/repair.svg)

## Known misses

- **A cold start at 2 GB leaves too little slack.** A replica needs 15 to 30 s to load its state and replay the log, and up to 46 s on a busy host.
  The roll call after a power cut also waits for the slowest machine. Slow disks [share the reading](../bugs/a-blackout-on-slow-disks-took-84-seconds.md), which needs fast links.
- **A slow machine gains slowly on the writes.** Replay is one thread, at 2.5 to 7 times the rate of `grid`. A machine that lost about 60% of its processor time
  never caught up. At an earlier commit, one that lost 28% took 98 s to be refilled under even writes, and reached 4,914 MiB.
- **Eight wiped replicas and a corrupt survivor** took 56 s on nine machines. The fixes have been measured only on one machine.
- **The hour of random faults failed**, on time and not on safety. Writes also stopped once for 8.5 s, when a fifth replica crashed on corruption that had lain
  unseen in its HTTP/2 library for 80 s. The run has not been repeated since loading became faster.
- **Nine replicas are too many for one disk.** Under even writes their checkpoints alone take 450 to 900 MB/s of a disk that gives 500 to 1,500.
- **`minority-everything` fails on one disk.** It hits the same four replicas again as soon as they serve, or after 30 s, so one miss brings on the next. Its complete runs missed
  6, 8 and 8 of the 24 faults. The last two also exceeded the bound on memory of 4,352 MiB, with 4,518 and at least 4,390. The latest run was worse, and we do not know why.
- **Split digests stall writes for 10 s**, because all nine replicas load and replay. A reset would be quicker, but would have to believe one of nine wrong states.
- With four followers killed under even writes, writes stalled for 84 ms, against a limit of 50.
- Under even writes, a flipped bit in a stopped replica cost 10 MB, against a limit of 1 MiB. `repair_bytes` also counts the log that the replica missed while it was down.

[results/](README.md) has every run in full.
