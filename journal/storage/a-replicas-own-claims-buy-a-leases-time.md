# A lease's time is bought by the replica's own claims

2027-01-08

**Problem.** No holder can renew in an outage, so an outage must not count against a lease. The timers [stopped after three claims with no entry between
them](../bugs/an-outage-counted-against-every-lease.md). So the first 1.5 s counted, and any entry started those again, even an empty or a replayed one.

**How we knew.** Three real replicas, with nothing corrupted, were cut off from each other for 4 s just as a renewal was due. A lease of 2 s that was renewed after
a third of its TTL lost its key in 3 or 4 of 8 outages.

**Options.** The first three were built a day earlier, and the page above has their table.

1. *Hold back* all time until a claim is answered. With an entry every 2 s, a lease of 8 s ended after 34 s, or not in ten minutes.
2. *A grace* after an outage. The time counts as before, and only the test is satisfied.
3. *Only entries with batches* start the timers. Of 30 s of elections 14 s still counted, and a replay is not helped.
4. *Credit.* When a claim that this replica sent lately is applied, its timers may run for 1.5 claim intervals, which is 0.75 s. Nothing else buys time.

**Choice.** Credit. A claim takes the way that a renewal would take, so one that comes back shows that a renewal could have. That one test covers elections, replays and
a full log. Time is counted ahead and never taken back, so a slow group only slows the clock.

On three real replicas, in single runs on a busy machine:

| | before | with credit |
| --- | --- | --- |
| outages in which a lease of 2 s lost its key | 3 or 4 of 8 | none |
| in a group that answers only every 2 s, a dead holder's lease of 5 s ends after | 8 s | 14 s, and 12 s in the trial |

The half interval of slack is what a claim may be slower than the one before without any time being lost. The credit is written in terms of the interval, so it follows if
a quiet group claims less often. It does not add up: eight claims that waited out an outage together buy what one does.

A claim is recognised by its seat and the checksum of its bytes, among the last eight, and only once. It needs no nonce, so what an entry holds and does is unchanged.
If claims take longer than eight intervals, the timers stand still, the claims become identical, and an old one matches a new one. So even that group ends a dead
client's lease (`TestALeaseEndsInAGroupThatSeldomAnswers`).

**Wrong guesses.** The trial took any seat's claim with the same bytes. Replicas with the same ages make the same claim, so the seat is checked too.
We had held that an election must add nothing to a lease. But a replica cannot tell an election from the start of an outage, and no holder can renew in either.

**Cost.** Up to 0.75 s of each outage still counts. A dead client's lease is late by the rest, and so also by the part of an election beyond that.
A process starts with one credit, or each restart would add to a lease.

**Since then.** In a quiet group [the first half of a TTL needs no claims](a-quiet-group-makes-no-claims.md).
