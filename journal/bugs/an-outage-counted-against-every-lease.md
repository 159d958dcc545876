# An outage counted against every lease

2027-01-06

*Since then.* [A replica's own claims buy a lease's time](../storage/a-replicas-own-claims-buy-a-leases-time.md), which replaces this fix and ends what was still open.

**How it showed.** An independent tester of the clients kept a group from serving for 22 s, once by a machine that booted late after a blackout, and once by a partition. A key on a lease of 15 s was gone at the first read, though nobody could have renewed it.
After a majority had been down, the replicas that stayed up also said that a lease had 0 s left, and the others 11.

**Cause.** A replica's lease timers ran for as long as its process did, whether or not the group could take a renewal.

**Fix.** While there are leases, each replica reports their ages twice a second, so a group that serves applies entries at least that often. A replica that has made three reports and applied nothing stops its timers until the next entry.
One that alone was cut off takes the missed time from the ages that the majority has reported. What an entry does is unchanged.

**Test.** `TestAnOutageDoesNotCountAgainstALease`.

**Cost.** After an outage of over 1.5 s, a dead client's lease and locks end later by the rest of that outage. Time can still count while entries without writes are ordered, as when elections repeat. A full log counted for only a few seconds when we simulated one.

**Still open.** The first 1.5 s count: `TestKnownBugTheStartOfAnOutageCountsAgainstALease`. A holder that renews after a third of the TTL has less than that left only of a lease of 2 s, but may also need time to connect again.
An entry that is applied starts those 1.5 s again: `TestKnownBugAnOutageInWhichEntriesAreAppliedCountsAgainstALease`.

**Further attempts,** on 2027-01-07. We built three rules, none of which changes what an entry does, and kept none.

- *Hold back.* Time is held back while a claim is unanswered. It counts when an entry comes, and is dropped if the third claim comes first.
- *Grace.* A replica casts no vote while a claim is unanswered, nor for a second after an outage.
- *Batches.* Only an entry with batches starts the timers again.

The first three rows are from three state machines with a lease of 8 s that nobody renews, at ten phases of the claims.
The last two are from five simulated replicas under writes, on three seeds, and are good to half a second.

| | as it is | hold back | grace | batches | hold back and batches |
| --- | --- | --- | --- | --- | --- |
| the lease is served, besides three outages of 5 s, for | 3.6 to 5 s | 6.6 to 8 s | 4 to 5 s | 3.6 to 5 s | 6.6 to 8 s |
| with an entry only every 1.6 s, it ends after | 11 s | 45 to 59 s | 11 to 14 s | 11 s | 45 to 59 s |
| with an entry only every 2 s, it ends after | 12 to 16 s | 34 s, or not in 10 minutes | 14 to 18 s | 12 to 16 s | 34 s, or not in 10 minutes |
| of 30 to 32 s of repeated partitions and elections, there count | 16 to 18 s | 4 to 5 s | 16 to 18 s | 14 s | 3 s |
| of 58 s with a full log, there count | 2.4 s | 0.4 s | 2.4 s | 1.4 s | 0.4 s |

Holding back gives most of the time back, and passes the first of the two tests. But it takes a slow group for one that is down, and a dead client's lock can then stay for good.
It also fails `TestAnOutageDoesNotCountAgainstALease`, as any rule must that gives all the time back: there a lease with 4 s left has to end within 3 s of the outage's end.

The grace passes that first test too, and breaks no other. But the time counts as before, and only a lease that would end at once gets a second more.
That would hide the bug from its test and not mend it, and it made a dead client's lease up to 3 s later in a slow group.

The rule on batches passes the second test, but gains little in a whole group, where the batches that waited follow soon after an election. It does nothing for a replay.
It too fails `TestAnOutageDoesNotCountAgainstALease`, whose outage ends with empty entries.
