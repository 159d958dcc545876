# Overloads and waves

2027-01-04. This page records the runs as they were written up then. The code has changed since, and
[PERFORMANCE.md](2027-01-07-speed-in-summary.md) has the latest measurements.

[The method](2027-01-07-speed-in-summary.md#method) applies unless a run says otherwise. Waits are in milliseconds.

The same kind of machine as [against etcd](2027-01-05-against-etcd.md), at `410e5f9` with **100 MB**; one run each. [The journal](../clients/refuse-early-and-limit-retries.md) has the earlier ones.

    bench/surge -s 100MB -c 6 overload
    bench/surge -s 100MB bursts crowd waves

Twice the peak of `grid` for 7 s, with all nine replicas held to a few cores. The target is to serve 80% of the peak.

| | cores | peak, ops/s | served | a refusal took, p50; p99 | longest stall of writes |
| --- | --- | --- | --- | --- | --- |
| etcd's API, each request sent once | 6 | 46,300 | 92% | 23; 696 | 165 |
| with a second replica tried after 300 ms | 8 | 70,900 | 83% | 57; 1,311 | 242 |
| | 6 | 38,700 | 87%; **70%** just before the last change | 18; 1,278 | 152 |
| | 4 | 33,700 | 50%, **missed** | 46; 2,081 | 180 |
| our own client | 8 | 133,000 | 81% | 1; 1,229 | 815 |
| | 6 | 84,800; 87,200 | 87%; 93% | 0; 655 | 450 |
| | 4 | 58,100 | 86% | 0; 348 | 108 |

Waits were normal again within about a second of the end. Most refusals come at once, but **the slowest 1% do not**; these times
include the generator's own lateness, whose p99 was 0.1 to 1.1 s. A lightly loaded client of ours is not refused at all, but waits,
for up to 4 s. The leader changed in one of the four groups.

Nothing failed in any of these, at 50,000 ops/s through etcd's API, and the leader stayed:

| | p99 | p99 of the worst second | longest stall of writes |
| --- | --- | --- | --- |
| 100 ms at three times the mean, each second | 64 | 90 | 18 |
| 20,000 connections | 59 | 72 | 15 |
| 20,000 more controllers connect together, have leases after 2.6 s, vanish, and let them expire | 34 | 82 | 18 |
| the same over TLS, where they had leases after 5.8 s | 51 | 95 | 12 |
