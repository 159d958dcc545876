# A lease's timer keeps a deadline, and a tick passes over buckets that have none due

2027-01-09

**Problem.** Each timer held the time that it had left, so each tick wrote to every timer. The cost grew with the leases, even if none was near its end.

**How we knew.** 200,000 idle leases took 0.2 of a core on each replica. `BenchmarkIdleLeases` shows the same growth, though less of it.

**Options.**

1. *Rest.* While no timer is near its end, visit them all only every 100 ms. A trial saved 70%, but leases ended later, and a trickle of expiries ended the rest.
2. *A heap, or a wheel of lists.* Each renewal must then move its timer, which costs cache misses on the hottest path. And a flipped link loses a whole list, or makes a loop. Not built.
3. *Buckets by place.* The timers stay in one list, and hold deadlines on a clock that they share. For each 64 neighbours a bucket keeps a time before which none is due.

**Choice.** The third. A renewal only sets a bit in its bucket, whose time is then too soon. When that time comes, one look at 64 timers corrects it.
So a lease that is renewed on time is looked at about once in a TTL. A bucket says only when to look, so it needs no checksum and cannot cause a vote.

**Wrong guesses.** That the buckets would be what is left. Nearly all of it is the sweep, which checks 512 leases against their timers in each tick, at two cache misses each.

## Numbers

`BenchmarkIdleLeases`, 1,000 ticks, in single runs on a busy machine. A core has 25,000 µs for each tick.

| leases | µs a tick before | after | of a core, after |
| --- | --- | --- | --- |
| 20,000 | 186 | 83 | 0.003 |
| 200,000 | 907 | 251 | 0.010 |
| 1,000,000 | 6,600 | 803 | 0.032 |

A group still takes at most 500,000 leases. The benchmark raises that limit.

## Corruption

- **A timer** has its checksum as before, which is checked before any vote.
- **A bucket** that is too late is corrected by the sweep, as a timer that is too late always was. The sweep now speeds up beyond 400,000 leases, so that a pass takes 20 s at most.
- **The shared clock** is new, and one flip there would run out every lease. It has a check of its own. If that fails the replica drops its timers, and goes on from the cohorts' ages, as after a restart.

## The other scans

Claims and stopwatches go by cohorts, of which there are at most 128. The audit of timers takes an eighth as many as the sweep. The search for votes now goes through the buckets too.
An undo still reads every timer, and a reset that repairs the state every lease. Both are rare.
