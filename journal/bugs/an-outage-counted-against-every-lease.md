# An outage counted against every lease

2027-01-06

**How it showed.** An independent tester of the clients kept a group from serving for 22 s, once by a machine that booted late after a blackout, and once by a partition. A key on a lease of 15 s was gone at the first read, though nobody could have renewed it.
After a majority had been down, the replicas that stayed up also said that a lease had 0 s left, and the others 11.

**Cause.** A replica's lease timers ran for as long as its process did, whether or not the group could take a renewal.

**Fix.** While there are leases, each replica reports their ages twice a second, so a group that serves applies entries at least that often. A replica that has made three reports and applied nothing stops its timers until the next entry.
One that alone was cut off takes the missed time from the ages that the majority has reported. What an entry does is unchanged.

**Test.** `TestAnOutageDoesNotCountAgainstALease`.

**Cost.** After an outage of over 1.5 s, a dead client's lease and locks end later by the rest of that outage. Time can still count while entries without writes are ordered, as when elections repeat. A full log counted for only a few seconds when we simulated one.

**Still open.** The first 1.5 s count: `TestKnownBugTheStartOfAnOutageCountsAgainstALease`. A holder that renews after a third of the TTL has less than that left only of a lease of 2 s, but may also need time to connect again.
We went through giving the time back, on paper. The votes to end such a lease are cast before the outage is recognized, and can still be ordered. And a group that applied an entry only every 1.5 s would end no lease at all.
