# After all nine replicas are starved

2027-01-08

**Correction, 2027-01-09.** This page blames the rig, wrongly. With a wire that keeps time [the server collapsed by itself](../clients/one-rule-for-overload.md), since calls had no age while they lay in their sockets.

[Long runs near the peak](../storage/saves-get-what-the-log-leaves.md) had failed up to 98% of requests on a busy host. Does a group come back by itself when its host does?
`bench/measure starve --victims 9` gives every replica a tenth of the time. These are single runs on a quiet machine, with 20,000 stock clients. The first two were of `3b33526` with 150 MB,
and the others of `e75c0e9` with 70 MB, and with the fault cut to 5 s. All had a probe.

| load | starved for | four fifths of the load after | the wire's cores, of 4 |
| --- | --- | --- | --- |
| `writes`, 50,000 ops/s | 10 s | **over 15 s** | 3.1 |
| `grid`, 100,000 | 10 s | **over 15 s** | 3.3 |
| `writes`, 50,000 | 5 s | **27 s** | 3.2 |
| `grid`, 100,000 | 5 s | **over 29 s** | 3.6 |
| `grid`, 50,000 | 5 s | 1.9 s | 2.2 |

**So at those two loads a few slow seconds spoil the next half minute or more,** with young files and disks that are nearly idle. That is enough to explain the long runs. It does not show that they would pass on a quiet host.

Meanwhile the group served at most 15,000 ops/s, and refused two to four calls for each that fell due, since clients copy a call that has waited 300 ms. A batch took 250 to 750 ms.

- At 100,000 the links carried only 45 to 75 Mbit/s of their 100, and dropped nothing. So the waits were probably in the rig, whose wire was nearly full, and [hid its queue](../bugs/the-rigs-wire-hid-its-own-queue.md).
- Under `writes` the links carried 70 to 90, and dropped 5,000 packets. Real links might then be full too.

## With half the packets

To spare the wire, the load was halved, and the links were made about as much thinner. One run each of `0f75b67`, with 70 MB, starved for 10 s:

| load | links, Mbit/s | four fifths of the load after | the wire's cores | the wire late, p99 |
| --- | --- | --- | --- | --- |
| `grid`, 50,000 ops/s | 55 | **2.9 s** | 2.4 | 100 ms or more, by the mended report |
| `writes`, 25,000 | 53 | **0.9 s** | 1.5 | 0.8 ms |

So nearly full links alone do not keep a group down, and even the storm at 50,000 can outrun the wire. That points to the rig as the cause of the long failures.
It is no proof, since these replicas also had more processor time to spare. That needs a rig with more cores for its wire. The server was not changed for this.
