# An idle replica refused the calls that a gateway had held through an outage

2027-01-10

**How it showed.** A reviewer of the code suspected it. With a real batcher behind the link, calls that had waited out an outage of 1.5 s were refused as too many, by a replica that had nothing to do.

**Cause.** A gateway passes on each call's age, and a replica takes an old call for the sign of a long queue. The age included the outage.

**Fix.** It leaves out the time in which no link was usable, and that in which the request was crossing.

**Test.** `TestAnIdleReplicaTakesTheCallsThatWaitedOutAnOutage`.

**Cost.** None that was seen. The replica's limits on its queue apply as before.
