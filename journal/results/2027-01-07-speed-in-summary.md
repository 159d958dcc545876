# Speed, in summary

2027-01-07. This was a page of the manual at `ad3443f`.

On one machine Keelhaul serves about six times etcd's peak on the main mix, with about a sixth of the CPU for each operation.
**It misses its targets for reads, for the peak of its own client, and for the 99th percentile (p99) of waits.**

## Method

Unless a row says otherwise, the group is nine replicas with 2 GB of records, 20,000 leases and 1,000 connections, and the load is `grid` through etcd's API. Fsync, digests,
scrubbing and peer TLS are on, and every answer is checked. [bench/README.md](../../bench/README.md#the-workloads) defines the mixes `grid`, `writes` and `reads`, and the other terms.

Most runs are shorter than the 60 s that `keelhaul bench` takes by default: 10 to 15 s for a peak, and 10 to 30 s otherwise. Waits and stalls are in
milliseconds, and a wait starts when its request falls due. Semicolons separate runs, and a single figure is a single run.

    bench/compare -s etcd -- --mix grid --peak --concurrency 1024
    bench/compare -s keelhaul -s own -- --mix grid --peak --concurrency 12288
    bench/compare -s etcd -s keelhaul -- --mix grid --rate 50000

- *One machine* is a 32-core virtual machine that ran all nine replicas and the load, and nothing else. etcd 3.7.4 and Keelhaul took turns, each on a fresh group,
  and each with the best number of requests in flight that a short search had found. A ratio compares the medians.
- *Nine machines* are 4-core virtual machines, with an 8-core client. Their traffic goes through tunnels that take a core on each and add about 0.7 ms a hop. Their processors
  differ by up to two times, and the p99 swings widely between equal runs. etcd ran first there, and not in turns.

## Results

Each group of rows names the commit that was measured, and links to the whole run. **The code has changed since each of these commits.**

| | etcd | Keelhaul | ratio | target |
| --- | --- | --- | --- | --- |
| **[One machine](2027-01-05-against-etcd.md), `2cc31eb`** | | | | |
| `grid` peak, ops/s, measured again without etcd | | 161,354; 163,641; 154,649 | | |
| **[One machine](2027-01-05-against-etcd.md), `1dc636c`** | | | | |
| `grid` peak, ops/s | 27,858; 20,206; 17,566 | 170,654; 167,973; 171,729 | 8.4 | 5 |
| `writes` peak | 14,686; 18,969; 18,994 | 110,974; 116,257; 115,768 | 6.1 | 5 |
| `reads` peak | 67,594; 69,251; 75,709 | 219,772; 230,795; 210,249 | 3.2 | 5, **missed** |
| `grid` peak, our own client | | 249,128; 263,165; 241,061 | 12.3 | 15, **missed** |
| CPU at the `grid` peak, µs/op | 759; 1,062; 1,223 | 121; 122; 119 | 1/8.8 | 1/6 |
| CPU at the `writes` peak | 1,385; 1,104; 1,088 | 180; 167; 177 | 1/6.2 | 1/6 |
| CPU at the `reads` peak | 325; 328; 297 | 94; 89; 96 | 1/3.5 | 1/6, **missed** |
| p99 at 10,000 ops/s | 40; 291; 44 | 9; 10; 9 | | |
| failed at 50,000 ops/s | 51%; 49%; 48% in 15 s | none in 60 s | | none |
| p50 at that rate | | 8; 8; 10 | | |
| p99 at that rate | | 27; 26; 127 | | about 10, **missed** |
| p99 at that rate, our own client | | 15; 28; 15 | | about 10, **missed** |
| largest process, GB | 7.0; 6.9; 6.8 | 3.46; 3.42; 3.32 | | 3.54 |
| disk for a replica, GB | 3.3; 3.2; 3.2 | 5.3; 5.3; 5.2 | | 7 |
| `kill -9` of all nine until all serve, s | | 8.4; 8.8; 8.3 | | 30 |
| **[One machine, overloaded, with 100 MB](2027-01-04-overloads.md), `410e5f9`** | | | | |
| share of the peak that is served when twice the peak is offered, on 8, 6 and 4 cores | | 83%, 87%, 50% | | 80%, **missed** on 4 |
| the same, our own client | | 81%, 87% and 93%, 86% | | 80% |
| p99 at 50,000 ops/s, with bursts of three times the mean | | 64 | | |
| the same, with 20,000 connections | | 59 | | |
| the same, while 20,000 more clients come and go, in plain text and over TLS | | 34, 51 | | |
| **[Nine machines](2027-01-04-speed-on-nine-machines.md), `abd84cb`** | | | | |
| p99 at 50,000 ops/s | 37% failed, in an earlier run | 39; 54; and 50 to 81 on other machines | | 18, **missed** |
| the same, our own client | | 31 | | 18, **missed** |
| **Nine machines, `75c0c86`** | | | | |
| p99 at 50,000 ops/s on substation links | | 81 | | 100 |
| the same for 10 minutes with 1% loss and 2 ms of jitter, our own client | | 385, and **0.02% failed** | | |
| p99 of 60 s in which four followers are paused, our own client | | 38 | | 50 |
| p99 of 60 s in which the leader is cut off, our own client | | 36 | | 50 |
| **Nine machines, `ebd391a`** | | | | |
| p99 of 10 minutes on substation links with 1% loss and 2 ms of jitter | | 108, and none failed | | |
| **Nine machines, `aa08c8e` or shortly before** | | | | |
| stall at the peak of our own client, when the leader is killed, paused, cut off or corrupted | | 126, 82, 202, 87 | | 300 |
| the same, when four followers are killed, paused or cut off | | 20 and 26, 37, 32 | | 50 |
| **Nine machines, from `aae3a4a` on** | | | | |
| p99 of 15 to 25 s in which the leader is killed or corrupted, our own client | | 34, 31 | | 50 |
| the same, when four followers are cut off | | 41 | | 50 |
| the same, when four followers are killed | | 36; 81 on busy hosts | | 50, **missed** once |
| **Nine machines, `2ac3258` to `d70855a`** | | | | |
| p99 of such a run in which four are wiped, the leader among them | | 74 | | 50, **missed** |
| peaks of `grid` / `writes` / `reads`, ops/s | 29,500 / 11,800 / 51,600 | 107,000 / 84,000 / 99,000 | | |
| the same, our own client | | 278,000 / 178,000 / 392,000 | | |
| **[A refill on substation links](2027-01-04-refill-on-slow-links.md), `aec6562`** | | | | |
| until the wiped replica answers through its peers, s | | within 2 | | 30 |
| until it is whole, s | | 403 | | |
| the share of the spare bandwidth that it used | | 83% | | 70% |
| its most memory, GB | | 3.6 | | 3.5, **missed** |
| **[Twelve groups on 120 machines](2027-01-04-twelve-regions.md), `aa08c8e`** | | | | |
| served of 600,000 ops/s, when every client routes to all groups | | 584,000; **2.9% failed** in healthy groups | | |
| the same, with a load process for each group | | 599,000; none failed in healthy groups | | |

**Believe about six times etcd on `grid`, not eight.** etcd's median in two earlier series was 27,886 and 31,472 ops/s, and we do not know why it was slower in this one.
Against the better of those, our ratios are 5.4 for the peak and 1/5.7 for the CPU.

## What the fixes of 2027-01-05 cost

Against `fd49ac7`, with 500 MB and [three runs each](2027-01-05-after-the-reshape.md#speed), the median peak fell by 1% on `grid` and by 6% on `writes`. Both are within the
spread of the runs. In microbenchmarks the keyed hash makes a write 15 to 35% slower to apply, and a read 24 to 34% slower. That should show most at the peak of
our own client, which has not been measured again.

## Known misses

- **Reads** reach 3.2 times etcd's peak and not 5, and **our own client** 12.3 times and not 15. [Where the time goes](#where-the-time-goes) says why.
- **The p99 at 50,000 ops/s** misses its target on one machine and on nine, and has not clearly improved over the last three series. In the worst runs on one machine writes
  stalled for about 100 ms, and we do not know why.
- **Faults raise the p99 of a short run above 50.** Besides the rows above, runs of 15 to 25 s gave 64 with the leader cut off, and 83 with four followers paused.
- **Under overload** the group served only half of its peak through etcd's API on four cores. Most refusals come at once, but the p99 of a refusal was up to 2,081 ms.
- **On links with loss** our own client had three slow spells of 5 to 11 s. [The cause is fixed](../clients/time-large-calls-apart-and-return-home-early.md), but the run has not been repeated.
- **Memory** just exceeded its bound in a refill over slow links. It also exceeds the bound at 0.5 GB and below, unless the 256 MiB of history count as state.
- **At 8 GB, 23% of the requests failed** on separate machines. The load generator itself ran 3.6 s late, so the run does not show whose fault that was. In a later run on one machine none failed.
- **The first run of twelve groups failed**, with two overloaded client machines. The second run avoided those machines, and is the easier test.

[results/](README.md) has every run in full, and the comparison with [the untuned baseline](../speed/measure-a-baseline-before-tuning.md).

## How cost grows

![Peak, CPU and p99 against replicas, state, connections and cores](../../docs/images/growth.svg)

[These runs](2027-01-04-growth.md) were at `76e8d5e`, on busy hosts, so trust only the shapes. Each replica adds 9 to 11 µs to an operation. With 80 times as much state
the peak falls by a quarter through etcd's API, and by two fifths through our own client. 200 times as many connections cost a third more CPU. Two cores for each replica are
enough for 50,000 ops/s.

## Where the time goes

The floors come from small programs of our own, on a similar machine.

- **gRPC** is about 40% of a replica's CPU at the `grid` peak and half on `reads`, or some 45 µs an operation. An empty call
  with the same library costs 23 µs when 16 calls share each connection, and 70 when each has its own. So little is left to gain there.
  Five times etcd on `reads` would leave 89 µs of the machine for an operation, and gRPC and the load generator (32 µs) take nearly all of that.
- **Applying** is one thread on every replica, at about 4 µs a write, mostly in cache misses. It limits the peak of our own client.
  The floor for a checked store of this size is about 3 µs ([journal](../speed/verify-a-chunk-once-for-each-entry.md)), and even at that floor, fifteen times etcd would
  keep the thread 75% busy. An empty call and nine such writes put the floor for `grid` at 40 to 85 µs an operation, against our 121.
- **Checkpoints** were a fifth of a replica's CPU at the peak of `writes` or of our own client, most of it in the kernel's page cache.
  Deleting their old files also held up the log, so [the files are now overwritten](../speed/overwrite-old-segments.md), and a save is spread over time. The checkpoints' share
  of the CPU has not been measured since.
- **The wait** at 50,000 ops/s has a floor of about 2 ms on one machine: two syncs among nine writers, and the hops. Our median is 8.
  The group writes 115 to 450 MB/s to its one disk. Before files were overwritten, in a pair of 60 s runs, p50 and p99 were 9 and 35 on that disk,
  with a busy host, and 5 and 19 with the files in memory. With 100 MB on the disk the p99 was 15 to 17. The rest seems to be mostly
  the queue for the machine's processors: through our own client, which takes a quarter less CPU, the p99 is 16.
- **Rounds of consensus** cost the same at any load. At 10,000 ops/s on one machine the group uses 8 cores, and used 14 before the
  leader became [a hub](../speed/relay-votes-through-the-leader.md). [Four other designs](../speed/build-four-trade-offs-both-ways.md) were built and measured.
- **With four replicas down**, every request waits for the slowest of the other five.
