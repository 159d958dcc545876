# Flipped bits on disk, and injections into memory

2027-01-04. This page records the runs as they were written up then. The code has changed since, and
[HEALING.md](2027-01-07-healing-in-summary.md) has the latest measurements.

The group was nine replicas with 2 GB of records (2.5 GiB with their history) and 50,000 requests a second on offer, unless a run
says otherwise. Times run from the end of the fault until all nine serve from their own state. The promise is 30 s. No run gave a
wrong answer, or lost a write without a new epoch.

## Repair is in proportion to the damage

![Bytes fetched and seconds until whole, against the number of flipped bits](../../docs/images/repair.svg)

`flipped-bit:COUNT` stops one follower, flips bits in its checkpoint and starts it again. There was no background
load; the commit was `93c621c`. The bytes include the log that it missed, and most of the seconds are the restart.

| bits | 1 | 10 | 100 | 1,000 | 10,000 | 100,000 | 1,000,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| MB fetched | 0.04 | 0.08 | 0.38 | 3.1 | 30 | 281 | 1,721 |
| seconds | 5.1 | 6.0 | 5.9 | 6.2 | 12.4 | 10.4 | 14.7 |

## A thousand injections into live memory

`memory-injections:1000` at `93c621c`, with nine replicas and a small state, four at a time. Each wrote 8 random bytes to some places in a
worker: half of them anywhere, and half anywhere but the stored records. Four found no process to hit, and count as no effect.

| places | no effect seen | repaired in place | ended, restarted | hung, restarted | stuck |
| --- | --- | --- | --- | --- | --- |
| 1 | 302 | 39 | 7 | 0 | 0 |
| 100 | 8 | 113 | 172 | 7 | 0 |
| 10,000 | 1 | 0 | 345 | 6 | 0 |

Of 1,435,941 answers to stock etcd clients and Keelhaul's own, none was wrong. The epoch stayed, and so did the bound on memory.
The journal tells [what two earlier runs
found](../process/probe-what-is-rarely-used.md), and [where the seconds go](../healing/preload-chunks-during-a-fetch.md).
