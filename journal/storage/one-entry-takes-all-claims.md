# All replicas claim on one beat, and one entry takes their claims

2027-01-09

**Problem.** While any lease exists, each replica [claims the leases' ages](a-replicas-own-claims-buy-a-leases-time.md) twice a second, at a moment of its own.
In an idle group each claim got an entry, and each entry costs every disk a write.

**How we knew.** One lease cost each of nine replicas 18 GB of writes a day. The aim was 3.

**Options.**

1. *Claim less often, or not at all while leases are young.* That [was built and withdrawn](a-quiet-group-makes-no-claims.md), since restarts then made leases late.
2. *Let the leader hold claims for half a second.* A claim's wait would jump by up to that much, which is twice the slack of its credit, and passes for a slow clock. Not built.
3. *Claim as the clock of the day passes a half second.* A trial did so by each machine's own clock, and wrote 2.8 GB a day. But that needs clocks that agree to 50 ms.
   The median that the node keeps is no help, since it is of readings that are up to 600 ms old.
4. *Take the median from the claims.* Each already has its replica's uptime. All replicas apply it at about the same time, and can run it on from there.

**Choice.** The fourth. No clock need be set, and a minority of wrong ones cannot take the median outside the right ones. A claim moves towards the beat by at most 50 ms at a time, so replicas meet within five claims.
The leader makes an entry as soon as every present seat's claim is there, or any other batch, or after three ticks.

**Wrong guesses.** At first a replica claimed at each beat, if a quarter of a second had passed on its own clock. One whose clock ran at a fifth of its speed then claimed often enough to count as present,
and doubled every lease. `TestAClockThatAlmostStandsStillDelaysNoLease` caught that. Now a claim comes at most 50 ms early, and the time after which a seat counts as away shrinks with it.

We also expected one write for each entry with four replicas dead. There are two, since a bare majority stores each seal at once, so that one old disk cannot undo it. That stays.

## Numbers

The mean of nine real replicas with one lease of an hour, on two cores of a busy machine, with their files in memory. Two runs of 20 s each, in turns.

| | syncs of the log a second | of a core |
| --- | --- | --- |
| before | 16.7; 15.6 | 6.2%; 6.0% |
| after | 2.2; 2.0 | 5.0%; 5.4% |
| with no lease | 0 | 4.6%; 4.6% |

At 12 KiB for each entry, two a second come to 2.1 GB a day. That is arithmetic: the device itself was not measured, and its file system adds to it.

## What it costs

A lone claim waits up to 75 ms, and may be made 50 ms late. Together that is half of the slack in a claim's credit, so no time is lost to leases by it.
A restart of the majority can lose that much more of a lease's elapsed time. Replicas whose links differ by over about 25 ms one way may need a second entry.
