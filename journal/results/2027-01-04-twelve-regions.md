# Twelve regions

2027-01-04. This page records the runs as they were written up then. The code has changed since, and
[PERFORMANCE.md](2027-01-07-speed-in-summary.md) has the latest measurements.

[The method](2027-01-07-speed-in-summary.md#method) applies unless a run says otherwise. Waits are in milliseconds.

**On one machine.** `bench/regions` starts 12 groups, 108 replicas, and routes one load to them by key prefix. On a
32-core machine that was busy with other work, at `2a63619`, with 5 MB and 100 ops/s in each, all were serving in 10 s.
Nothing failed, and the p99 was 85 ms. They took 18 cores, at most 232 MB each, and 33 MB of disk each. An idle replica
takes about an eighth of a core; [the journal](../speed/accept-the-cost-of-an-idle-replica.md) says on what.

**On 120 machines.** 108 4-core virtual machines and twelve 8-core clients, at `aa08c8e`. Each group held 2 GB and 20,000
leases, and was offered `grid` at 50,000 ops/s through our own client, for 140 s. In one region, four replicas with the
leader among them lost their data and marks at 40 s, and all nine at 100 s. The load was offered twice, in two ways.
Neither run gave a wrong answer, and no other region changed its leader or its epoch.

    keelhaul bench --api keelhaul --seed 7 --duration 140s --start-at T --shard I/12 --region r01/=... --region r02/=...
    keelhaul bench --api keelhaul --seed 7 --duration 140s --start-at T --prefix r01/ --endpoints ...

| | 1: every client routes to all twelve | 2: a load process for each region |
| --- | --- | --- |
| served, of 600,000 ops/s | 584,000 | 599,000 |
| failed in the other eleven regions | **2.9%**, all on two clients | none |
| their p99 before, with four destroyed, and with nine | not a measure of the groups | 40; 36; 37 |
| four destroyed: whole again, s | 17; 18; 20; 25 | 16; 20; 21; 21 |
| nine destroyed: all serving, empty, in a new epoch, s | 2.6 | 2.8 |

**The first run failed**, before any fault as well as after. Two clients lost 28% and 42% of their time to their hosts, and
most of the twelve load generators fell seconds behind every 20 s or so. The second run kept off those two, and is the
easier test: no process there talks to two regions. [The journal](../testing/benchmark-sockets-discard-unsent-data.md#twelve-regions) has more.

![What one region and the other eleven served in the second run, and their p99](../../docs/images/regions.svg)

The region that was hit failed nothing while four were down, with a p99 of 91 ms. When all nine went it failed 120,000
requests: those of 2.7 s, and the next renewal of every lease. It paused again for most of a second at 109 s; we do not know why.
