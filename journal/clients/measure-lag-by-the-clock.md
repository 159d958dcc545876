# A replica measures its lag by the clock, and then sends its clients away

2027-01-08

**Problem.** A starved replica forwards requests, so it counts as ready. But its watches see only what it applies, and it forwards slowly. Watchers ran 3.0 to 4.6 s late before it ended their streams,
where the aim is 3. And a call for which it had no room was told "too many requests", after which a stock client tries no other replica.

**How we knew.** Three replicas served 2,000 ops/s and 1,000 watches, while one follower shared a core with 24 busy loops. 24 watchers reported the age of each event. We logged the follower's view at each of its ticks.
It knew that a majority was ahead after 0.3 s, but took about two ticks a second instead of forty.

**Options.** (1) Shorten the wait, which was a second of grace and then ten polls. [Tried before](../speed/one-loop-for-clients.md#watches-on-a-starved-replica), with no gain: a starved process loses its polls too.
(2) Call a replica starved when it loses ticks. Not built: on a machine that starves all replicas, each would send its watches to the others. (3) A majority has been 32 entries ahead for half a second of the clock.
The latest watcher was 1.4 s late, in one run. (4) The replica has taken half a second to get where a majority was.

**Choice.** The fourth. While a replica lags:

- It ends gRPC's watches at once, and then each second. A client that knows no other replica still gets its events between those.
- Its replies tell Keelhaul's client to prefer another replica.
- Every refusal invites a retry elsewhere. If its forwarded batches take over 120 ms, it refuses all but 16 calls at a time. One that forwards quickly, as while it is refilled, refuses nothing.

**Wrong guesses.** The third. The same log showed 500 entries a second on loopback, so 32 entries were 64 ms, which a healthy replica can be behind for long. Also that a replica which lags should refuse
new watches outright: a client with one endpoint would then have had no events at all.

**Not built.** GOAWAY, with new connections refused, is the only thing that takes a replica out of clientv3's round robin. It would cost a wave of handshakes each time, and shut out clients with one endpoint.
