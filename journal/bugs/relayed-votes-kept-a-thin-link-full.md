# Relayed votes kept a thin link full

2027-01-06

**How it showed.** An independent tester of [the shared reading of a checkpoint](a-blackout-on-slow-disks-took-84-seconds.md) gave one replica of nine a link of 2 Mbit/s. After a blackout
the others served, and that replica was still `isolated` at the end of a run of 89 s. Before the shared reading it had served after 52 s.

**Cause.** The loan only made the first queue. Heartbeats take 1.65 Mbit/s, so that should have drained in seconds. But a replica that hears no majority is sent the others' votes in
every heartbeat, which is several times the usual traffic. Each peer began that as soon as its own queue was under a second, and so filled it again. A majority was never heard for long.
Any burst could start this.

**Fix.** Votes are relayed only to a peer whose echoes take at most a quarter of a second, unless no majority can serve without such peers. The first version lacked that exception,
and an independent tester of the fix found that it stopped a group whose replicas reached only one of them, over round trips of 300 ms. The second made the exception after a blackout too, when nobody has a vote yet.
Another tester found that the thin link then stayed full, and the roll call waited for it. So the exception also needs a majority of voters.

**Test.** `TestReplicaOnALinkThatHeartbeatsNearlyFillRecoversFromABurst` and `TestStarWithLongRoundTripsServes` in `internal/lab/sim`. In the first tester's two cases, on one machine, that replica now serves after 54 and about 60 s.
Its disk of 4 MiB/s takes most of that time.

**Cost.** A replica that reaches only a minority, and that over round trips of more than 250 ms, does not follow the commits while a majority serves without it.
