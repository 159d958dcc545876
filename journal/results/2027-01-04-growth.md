# How cost grows

2027-01-04. This page records the runs as they were written up then. The code has changed since, and
[PERFORMANCE.md](2027-01-07-speed-in-summary.md) has the latest measurements.

[The method](2027-01-07-speed-in-summary.md#method) applies unless a run says otherwise. Waits are in milliseconds.

![Peak, CPU and p99 against replicas, state, connections and cores](../../docs/images/growth.svg)

`76e8d5e`, a replica to a 4-core virtual machine, with three such clients (two for the row on three replicas).
Each row varies one thing from nine replicas, **0.5 GB**, 1,000 connections and four cores. Each point is one run of `grid`
on a fresh group: 30 s at the fixed rate through etcd's API, and 10 s for each peak. The hosts were busy, and took up to
a sixth of a server's time and a third of one client's. **Trust the shapes only**: four equal runs of our own client peaked at
124,000 to 163,000 ops/s. The figures are in [bench/results](../../bench/results), and `bench/plot` draws them.

    bench/growth init DIR H1,...,H9 9:0.5:1000:4 9:2:1000:4 3:0.5:1000:4    # then copy DIR to every machine
    bench/growth serve DIR 1                                                # on each server, with its number
    bench/growth load DIR 1 3                                               # on each of three clients

- **Replicas** add 9 to 11 µs each to an operation, in a straight line, since each applies every write. They also share
  out the cost of gRPC, so through etcd's API nine are faster than three.
- **State** costs little: with 80 times as much, the peak falls by a quarter through etcd's API and by two fifths through
  our own client. But the p99 rises with it, on three replicas that are near their peak. **At 8 GB, 23% of the requests
  failed.** The load generator itself ran 3.6 s late in that run, so it does not show whose fault that was. At `abd84cb`, with three
  replicas of 8 GB on one 32-core machine, none failed in 40 s and the p99 was 9.
- **Connections**: 200 times as many cost a third more CPU, and twice the p99. None failed.
- **Cores**: one for each replica just carries 50,000 ops/s, and two are enough. The machines' tunnels ran outside that limit.

![Memory and disk against the size of the state](../../docs/images/growth-bounds.svg)

| GB of keys and values | 0.1 | 0.5 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- | --- |
| the state, with revisions and history | 0.37 | 0.81 | 2.42 | 4.58 | 8.87 |
| most memory of any replica, with its supervisor | **0.77** | **1.37** | 3.19 | 5.60 | 10.47 |
| 1.5× the keys and values + 512 MiB | 0.69 | 1.29 | 3.54 | 6.54 | 12.54 |
| most disk | 0.87 | 1.81 | 4.26 | 6.62 | 11.67 |
| 3× + 1 GiB | 1.37 | 2.57 | 7.07 | 13.07 | 25.07 |

Memory is within its bound everywhere if the 256 MiB of history count as state, and **misses it at 0.5 GB and below** if they
do not. These runs are too short for the disk to settle: it goes on to twice the state and the log, 5.2 GB at 2 GB.
The quota was raised for these runs: 8 GB of such records come to about its default of 8 GiB.
