# A quiet group makes no claims for leases that are renewed on time

2027-01-08

*Since then.* The claims are back, since [a restart made leases late](../bugs/a-restart-of-an-idle-group-made-a-lease-late.md). The seal still waits, and [one entry takes all claims](one-entry-takes-all-claims.md).

**Problem.** While any lease existed, each replica [claimed the leases' ages](a-replicas-own-claims-buy-a-leases-time.md) twice a second. Each claim is an entry, and each entry and then its seal was a write of 12 KiB on
every replica. That was over 30 GB a day in an idle group, on cheap flash. The aim was 0.5.

**How we knew.** `bench/measure --small --replicas 9 idle`, which keeps one lease of 10 s alive and reads the counters of the block device.

**Options.** (1) Claim every 10 s, all seats together. A trial measured 0.42 GB a day, but a claim buys only 0.75 s, so it must either buy 10 s, or leases never end. (2) Let the pace of claims
and their credit follow the shortest TTL. (3) Make no claims while every lease is in the first half of its TTL, and count that time if the replica serves.

**Choice.** The third, and [a seal that waits](#the-seal). A lease that nears its end has its claims as before, so only they can end one. A lease that is renewed on time needs none.

**Wrong guesses.** We had decided on the second. But the renewals of a lease of 10 s alone cost 0.3 GB a day, and nine claims at each sixth of its TTL would, by arithmetic, cost ten times that. It was not built.
We also took 12 KiB a renewal for the whole cost. The device saw up to twice that: ext4 journals the files' times.

## Numbers

The busiest of nine replicas, in windows of 15 to 20 s on a busy machine:

| | GB a day at the device | writes a second | link, kB/s each way |
| --- | --- | --- | --- |
| before, two runs | 36.6, 30.8 | 112, 115 | 405 to 463 |
| no claims, and the seal waits; three runs | 0.80, 0.53, 0.54 | 1.7, 1.5, 1.6 | 283 |

The first of those three had loaded 50 MB, and the others 5 and 1. **The aim of 0.5 is just missed.** `strace` shows one write of 4 KiB and one of 8 for each renewal, and nothing else, which is 0.32 GB a day. In a group of three, mounting with `lazytime` took 0.68 to 0.49.
The two changes were not measured apart. By the count of writes, the first alone gives two for a renewal, and the second alone removes up to half of the old ones.

## The rule

`calm` grows with time, to a minute. Each batch of requests takes 50 ms off, so 20 a second bring back the old pace. It falls to zero at a start, when the replica does not serve, and when a claim goes unanswered.
A lease may age unclaimed for half of `calm`. So replicas that keep restarting still pass on at least half of their time, and a lease still ends. Nothing about it is stored, and applying an entry is as it was, so old logs replay alike.

Three things go by claims besides leases, and each would have stood still for ever:

- **The grace after a loss** is the age of the epoch's first cohort. A Lock that waits for it renews its lease on time, and would never have been granted. That cohort is claimed whenever it is a sixteenth stale: at most 120 times in the first 20 minutes, and then ever less.
- **False votes** on a lease lapse by the replicated clock, so a live vote ends the calm. Otherwise the votes of replicas that were corrupt at different times could add up.
- **Debts** are repaid by that clock too.

## What it costs

- After a restart of the majority, a lease is late by up to half its TTL, or a minute. A replica that alone has restarted overstates TimeToLive by as much, until the next renewal.
- An outage in which the replicas still say `serving` counts, down to half the TTL or to 30 s. One that they notice counts for 0.5 s more than that takes.

## The seal

The mark was written again at the tick after each seal. A seal with a new revision still is, since a roll call vouches for no more than the highest seal on disk. Any other waits up to 5 s for the next write.
And no change that nobody waits for is written at a tick if a write has begun since the last, which under load should save 40 writes a second; that was not measured.
