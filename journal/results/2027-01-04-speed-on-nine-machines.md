# Speed on nine machines, with and without faults

2027-01-04. This page records the runs as they were written up then. The code has changed since, and
[PERFORMANCE.md](2027-01-07-speed-in-summary.md) has the latest measurements.

[The method](2027-01-07-speed-in-summary.md#method) applies unless a run says otherwise. Waits are in milliseconds.

Nine 4-core virtual machines and one 8-core client, at commits from `2ac3258` to `d70855a`. Their traffic goes through
tunnels that take a core on each and add about 0.7 ms a hop, their processors differ by up to two times, and the tail
swings widely between equal runs. etcd ran first, on one group, and not in turns. A single figure is a single run.

| | etcd | Keelhaul |
| --- | --- | --- |
| `grid` at 10,000 ops/s, p99 | 25; 26; 209 | |
| `grid` at 50,000 ops/s, p99 | 37% fail | 30; 287; 26; 23; 24, and none fail |
| the same through our own client | | 20 |
| the same with 20,000 connections | | 65, and none fail |
| the same with bursts of three times the mean | | 279, and none fail |
| `reads` at 50,000 ops/s with 5,000 watches, p99 | | 24 |
| peaks of `grid`, `writes`, `reads`, ops/s | 29,500; 11,800; 51,600 | 107,000; 84,000; 99,000 |
| the same through our own client | | 278,000; 178,000; 392,000 |
| served when offered 200,000 ops/s of `grid` | | 129,000 |
| served when offered 360,000 of `writes`, our own client | | 202,000 |

**Substation links**, 10 ms round trips and 100 Mbit/s for each replica: `grid` at 50,000 ops/s had a p99 of 65, 70 and
70, against a target of 100. With 2 ms of jitter and 1% loss it was 95, and the leader did not change in 130 s of load.
Nothing failed. That was before the hub. At `75c0c86`, 60 s through etcd's API without loss had a p50 of 52 and a p99 of 81, and
none failed. Longer runs with loss are below.

**With [the hub](../speed/relay-votes-through-the-leader.md)**, `grid` at 50,000 ops/s had a p99 of 23 in two runs, just after one of 44 without
it. Where the two took turns within a run, a second's p99 was 27 to 33 against 53. At `aa08c8e` it was 24 through our own
client, and 50 and 66 through etcd's API. By then the hosts took up to 29% of a server's time, and in those two runs the
load itself ran 3 to 4 ms late, so they do not show whose fault that was. The target of 18 is **missed**.

At `abd84cb` the p99 was 39 and 54 in runs of 40 s, and 31 through our own client. On other machines, in runs of 16 s that took turns with
`29ce469`, it was 50 to 81 against 44 to 85, with a p50 of about 20 for both. So we have gained nothing here that shows through the hosts'
noise. Six processors for each replica in place of four gave 33 to 36 once, and 77 to 82 later.

**Faults at the peak** of our own client, which on those hosts was about 110,000 ops/s. Each figure is a run of 8 s, at
`aa08c8e` or, if starred, shortly before it. Nothing failed. The stall is the longest time with no write acknowledged, which
[understates](../protocol/ask-the-leader-for-a-missing-batch.md) a change of leader.

| | stall | target | p99.9 | changes of leader |
| --- | --- | --- | --- | --- |
| the leader killed | 126* | 300 | 221 | 1 |
| paused for 3 s | 82* | 300 | 225 | 1 |
| cut off for 3 s | 202* | 300 | 344 | 1 |
| 1,000 of its counters overwritten | 87 | 300 | 213 | 1 |
| four followers killed | 20; 26* | 50 | 162; 190 | 0 |
| paused for 3 s | 37* | 50 | 582 | 0 |
| cut off for 3 s | 32 (394* before the last fix) | 50 | 496 | 0 |

**Faults at 50,000 ops/s** through our own client, in runs of 15 to 25 s from `aae3a4a` on, where a fault weighs more than
in 60. The target for the run's p99 is 50. Nothing failed.

| | stall | p99 of the run |
| --- | --- | --- |
| the leader killed; cut off; its memory scribbled on | 135; 100; 15 | 34; **64**; 31 |
| four followers killed | 14; 40 | 36; **81** on busy hosts, where it was about 55 before the fault |
| four followers paused; cut off | 31; 21 | **83**; 41 |
| the leader's disk held to 50 operations a second | 17 | 26, against 24 just before; after some 15 s it stepped down, as unfit |
| four wiped, the leader among them, at `d70855a` or before | 297 | **74** |

In runs of the full 60 s at `75c0c86`, one each, the p99 was 38 with four followers paused and 36 with the leader cut off.
The stalls were 21 and 124, and nothing failed.

**No churn.** The leader did not change in 10 minutes at the peak (116,000 ops/s, longest stall 41 ms). Nor did it in 10 minutes at
50,000 ops/s on substation links with 2 ms of jitter and 1% loss, the client's links too. One run each:

| | failed | p50 | p99 | longest stall | changes of leader |
| --- | --- | --- | --- | --- | --- |
| at `aa08c8e`, when it collapsed for 40 and 80 s | **2%** | 62 otherwise | | | **1** |
| etcd's API, at `ebd391a` | none | 57 | 108 | 74 | 0 |
| our own client, at `75c0c86` | **0.02%** | 61 | 385 | 131 | 0 |

The collapse came of [sending again what was only late](../protocol/resend-only-when-a-stream-has-stopped.md). Our own client gathered its connections
on a few replicas, whose links then filled. That made three slow spells of 5 to 11 s, in the worst of which it refused 7,336 calls itself.
It now [stays spread](../clients/time-large-calls-apart-and-return-home-early.md), but this run has not been repeated.

[PROMISES.md](2027-01-07-the-77-promises.md) has the times to recover from power cuts and worse.
