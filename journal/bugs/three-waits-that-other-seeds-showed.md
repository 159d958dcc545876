# Three waits that other seeds showed

2027-01-09

**How it showed.** Drawing the first epoch changed the course of every story, and two failed. A replica on a thin link stayed behind a queue of 5 s after a blackout, in 5 of 8 seeds.
And a put beside four stragglers took over 45 ms, as it did in 17 of 100 seeds before the change.

**Cause.** The leader went on relaying notes to a founder whose last status said that it lacked them, though the link's queue made all its heartbeats too late to count.
After a quiet spell stragglers were level, so they passed for spare holders, and the seal was stored a tick or two late. And two replicas that napped blamed every old echo on the nap, so they never saw their link get slow.

**Fix.** A late peer is sent no notes. A straggler is no spare holder to wait for. A nap excuses only its own length.

**Test.** `TestReplicaOnALinkThatHeartbeatsNearlyFillRecoversFromABurst` and `TestStragglersBatchesDelayNobodyElse`, unchanged.
