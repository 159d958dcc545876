# Past the tested sizes

2027-01-10

These questions need separate machines, and were written down before any were started. One machine cannot hold nine replicas at full size for an hour beside other work, and its power cuts keep unsynced writes.

1. Does a group of 2 GB give a wrong answer, or fail to heal, in an hour of load and faults on aged files?
2. Does a mirror that ran through that hour hold exactly the group's data?
3. Does a restore of 2 GB end well while a fleet knocks and a replica dies?
4. Does a power cut under 200,000 controllers still end leases?
5. Why do gateways change their replica again and again after that power cut?
6. What do the link's slices cost `grid` behind gateways, against `b4ced4d7`?
7. Does a replica keep within a control group's cap at the manual's size, and what does one with too low a cap cost the rest?

**The method** is that of [the load at full size](2027-01-10-the-load-at-full-size.md): virtual machines of three cores with `GOMAXPROCS=2`, 100 Mbit/s, round trips of 10 ms, and disks of 40 MiB/s, 3,000 operations a second and 7.8 GB. That is a little under the manual's size.
Clients have TLS and their own rights. Packets pass through tunnels on the machines' own cores.

## An hour of load and faults

`4f50cfb5` had 2 GB, aged to 4.5 GB, and was offered `grid` at 40,000 ops/s in four runs of 760 s. Each minute a fault hit one to four replicas: 11 kills, 10 pauses, 10 orderly stops, 15 corruptions of memory, 7 of files, and 4 wipes of two.
Those that destroy data stayed within four seats for each quarter of an hour. In the last run all nine also lost power.

| run | answered, million | failed | longest stall of writes, s |
| --- | --- | --- | --- |
| 1 | 25.6 | 16% | 10 |
| 2 | 23.9 | 21% | 9 |
| 3 | 22.8 | 25% | 7 |
| 4 | 19.6 | 35% | 26, at the power cut |

**No answer was wrong, no lease was lost, and no reset was needed.** Most failures were refusals: with three or four replicas catching up, the rest served about 27,000 ops/s.
A wiped replica took 8 to over 12 minutes to serve under that load, and was often hit again meanwhile. Stalls came when a pause or a kill beside those left no majority.

**One replica never healed:** [its load was taken for a hang](../bugs/a-load-of-aged-files-was-taken-for-a-hang.md). With only that fix, on the same files and by then a full disk, it served after 256 s. Its disk was still full a minute later.

A mirror ran throughout. Its first base took 8 minutes, and it was held up for over 2 s 151 times, for 2 minutes at the power cut. At the end, `restore --prefix --dry-run` found no difference in 7.9 million keys.

## A power cut under 200,000 controllers

There were 12 gateways, each with 20,000 files, and the state was young. Seconds count from the return of the power. Each row is one run, in this order.

| build | gateways advertise each other | half have the first dispatch | all are back | leases lost |
| --- | --- | --- | --- | --- |
| with [guests](../clients/a-full-port-takes-guests.md) | yes | 20 | 38 | none |
| `4f50cfb5` | yes | 20 | 45 | none |
| with guests and [fewer moves](../bugs/gateways-chased-a-quick-replica.md); the last run's leases were still ending | yes | 27 | 37 | none |
| the same | no | 39 | 55 | none |
| `4f50cfb5` | no | 17 | 102 | **10** |
| `9135a4c6`, with both | no | 17 | 32, of the 160,000 whose reports could be joined | none |

So the loss needs gateways that end their streams in a blackout, as they do if they know of no other. It showed in the one such run without guests, and in neither with them. The earlier runs that lost up to 281 also had aged files, and four replicas killed just before. That was not repeated.
The two slow rows began with the leases of the run before, so they do not show what fewer moves cost or gain.

## `grid` behind 12 gateways

50,000 ops/s for 30 s, in turns, on young files and with no cap on the disks. None failed.

| | `b4ced4d7` | `9135a4c6` |
| --- | --- | --- |
| p50, ms | 66; 60; 59 | 61; 59; 58 |
| p99, ms | 121; 94; 92 | 108; 85; 82 |

## A takeover of 2 GB

The mirror of that hour was restored into a new reserve of nine. One replica was killed after about 100 s and the leader after 200, each for 30 s.

| try | outcome |
| --- | --- |
| `fd824d70`, with 60,000 controllers knocking until their generator gave up, 75 s in | [Crawled at 1.8 MB/s](../bugs/a-restore-gave-up-its-lanes-one-election-at-a-time.md), and was stopped after 15 minutes. |
| with that mended, and nobody knocking | [Failed after the first kill.](../bugs/an-election-ended-a-takeover.md) |
| with both mended, and nobody knocking | Ended well in 411 s, with 7.9 million keys, through 65 changes of leader. |

No restore has ended beside a fleet that knocked throughout.

## A cap on memory

`fd824d70` had a state of 2.5 GB, and served `grid` at 50,000 ops/s behind gateways for 240 s. Eight replicas had a control group's cap of 4,100 MiB, which is about the manual's size and includes their page cache. They took up to 3,818 MiB, and none was killed.
The ninth had 2,000 MiB. It stood still at its cap, was not killed, and **logged nothing.** No request failed, and the p99 was 118 ms.

## Not tried

A backup, a mirror and a restore of 20 GB. These machines' disks have 32 GiB.
