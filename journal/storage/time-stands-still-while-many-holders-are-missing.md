# Leases' time stands still while many holders are overdue at once

2027-01-09

*Since then.* [Holders that have just been overdue count too](../bugs/the-stragglers-of-a-wave-lost-their-leases.md).

**Problem.** An outage of the group [does not count against a lease](a-replicas-own-claims-buy-a-leases-time.md). But a group can serve while its clients cannot reach it:
after a fault they all connect again, and the last wait longer than their TTL.

**How we knew.** With 90,000 controllers on separate machines, killing four replicas cost 25,124 leases. After a power cut the last controller was back after 85 s, and at least 19 leases were lost.

**Options.** Only the last was built.

1. *A signal from each place:* a replica that refuses renewals, one that has died, a gateway that has gone. Each needs its own rule, none sees a dead router, and one client's flood can raise the first.
2. *A grace after each fault of a replica.* It delays locks in every small group, and misses the gateways.
3. *Count overdue leases in the replicated state.* Each renewal would have to keep counts by cohort and by name, on the hottest path, and no replica could heal those alone.
4. *Each replica counts the overdue holders in its own timers, and a majority's claims open a spell.* Only the spell is replicated.

**Choice.** The fourth. Whatever keeps a fleet from being heard shows as renewals that do not come. A calm group's claims and state are byte for byte what they were.

**Wrong guesses.** Three designs failed on paper, and the first two are now mutants.

- *Stand still while many are overdue.* That leaves the last 3% with a few seconds. So in an open spell, any one holder that has not renewed since many were missing is waited for.
- *Let each replica count its own minute.* A group that keeps restarting would keep a dead fleet for ever.
- *A flat minute, and a minute's rest.* A fault that is over in 5 s would delay locks for 55 more, and leave the next fault uncovered. So the minute is an allowance, which only standing still spends.

## The rule

A lease is *overdue* past half its TTL, and within a minute of its end. If its last renewal came later than that, it is overdue only when a quarter of what was then left has gone too.
A lease that was never renewed is never overdue, since many are only meant to expire. A replica that has lost its timers cannot know, and takes each lease to be renewed as usual.

A holder is *missing* if one of its leases is overdue, and it renews no other short one. So clients that abandon leases are not missing. Twice a second each replica counts names in bitmaps,
and *many* means 100, and one in 32 of those that renew. One gateway of twelve is well over that.

Votes that have been cast are repeated during a spell. Otherwise a large lease that is half cleared away would keep its watchers waiting for a minute.

## Numbers

Three state machines in simulated time, with leases of 30 s that are renewed every 10 s. The controllers came back at even rates. No real fleet of this size was run.

| controllers | out of touch | last back | time stops after | away past their TTL | lost |
| --- | --- | --- | --- | --- | --- |
| 90,000 | four ninths | 75 s | 6.5 s | 26,886 | 0 |
| 200,000 | a twelfth | 60 s | 10.0 s | 9,862 | 0 |

Such a lease outlasts 80 s of silence. After a power cut it outlasts 90, since a new epoch gives it its whole TTL. In the simulator's story the last is back 85 s after the cut.

On three real replicas, 600 controllers were frozen for 72 s. Time stood still from between 5 and 10 s until between 66 and 72 s, and all kept their leases.

Counting names in every pass took 130 µs a tick at 200,000 leases, mostly in cache misses on the bitmaps. So they are now filled only after a pass that found 100 leases overdue.
That left 58 µs, of 280 for the whole tick, and stops time half a second later than the table says, at most.

## What it costs

- A dead holder's lock is up to a minute late if it dies in a spell, or shortly before. One controller that never returns uses up the whole minute, though it cannot open a spell.
- A fleet that shares one name, or has under 100, is not covered.
- A fleet that renews at once after its grants, and from then on only late in each TTL, can open a spell when it starts.
- The allowance goes by the seat that has used most of it. So one replica whose count is wrong, and passes its checksum, can cut a spell short. It cannot prolong one.
