# One client's flood of renewals or of native calls slows the others

2027-01-06

**How it showed.** An independent tester kept 2,400 keep-alive streams full, with a limited certificate. With three replicas and the flood on four cores of one busy machine,
another client had 8 to 19 writes answered in 5 s, where it has 200 undisturbed. There were gaps of up to 1.9 s, and the leader changed. Malformed native calls on 6,000 streams did the same.

**Cause.** Nothing makes such a stream wait, and Go shares the processor among goroutines, not among clients.

**Fix.** None yet. In one attempt each stream got two messages a second, and each name or host 20,000 more. A stream that had used up both was not read. The other client then had 141 to 198 writes answered, with no election.

It was undone, since an independent tester of the fix showed that honest clients lost leases by it, which is worse:

- etcd's client repeats a renewal that is late. After a pause of 3 s those copies used up the allowance, and 20,982 of 40,000 leases ran out.
- A flood on 50 streams cost a client on the same host 1,166 of its 5,000 leases.
- 200 of Keelhaul's clients with one certificate, at 25,000 operations a second on one replica, lost leases and timed out.

A throttle has to tell a renewal that is needed from one that is not, and must not leave renewals waiting in a stream behind other calls.

**Test.** `TestKnownBugAFloodOfRenewalsSlowsHonestWrites`.

*Since then.* Renewals and native calls are served on the port's loop. We flooded one of three replicas with 2,400 streams, all on four cores. On four connections that delayed another client's puts by 0.13 s at most.
On 1,200, malformed native calls delayed them by over 4 s, since each connection had its turn in every round. Now one client's connections together get one read of 64 KiB in a round, and the rest wait in line.
That only changes the order, so it costs no lease. The longest delay was then 0.5 s, with no election. `TestManyConnectionsOfOneClientHoldUpNoOther` shows the rule.
The expected failure now floods from 1,200 connections with frames that are encoded once. Before, most of its delay was outside the batcher, and its honest client shared a process with 4,800 busy goroutines.
