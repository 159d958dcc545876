# A gateway that was cut off left its watches silent, and one in a blackout ended its renewals

2027-01-10

*Since then.* [The evidence is stricter](two-kinds-of-cut-passed-for-a-blackout.md).

**How it showed.** The gateway's author listed both. Watches heard nothing for 30 s while the group went on. And when all nine replicas rebooted, 3,488 of 6,000 controllers connected again.

**Cause.** A gateway could not tell the two cases apart, so it guessed: a blackout for watches, and a cut for renewals, which failed after 3.5 s and took their streams with them.

**Fix.** It asks for evidence, and without any it behaves as a replica that is cut off. Evidence is a majority of members that say they cannot serve or whose ports are closed, or most of the advertised gateways failing their health checks while none passes.
The first alone was not enough, since a machine without power answers no packet. On evidence, streams stay, and a renewal that has failed is sent again when the gateway is ready, a thousand in each 100 ms.
It is the client's own request, and is dropped if its stream ends, or once the gateway has been ready for 3 s since it came.
Keelhaul's own watches, and stock ones that require a leader, rely on no evidence. They end in any outage, and their clients keep their connections.
An outage now lasts until a replica has taken the gateway on. A story showed links that failed just after their greeting, and each passed for service.

**Test.** `TestAWatchIsKeptOnlyOnEvidenceOfABlackout`, `TestEvidenceOfABlackoutDoesNotLast`, `TestLinksThatFailAtOnceAreAnOutage` and `TestAGatewayHoldsRenewalsThroughABlackout`, with the mutants `gwd` and `gwe`.

**Cost.** A cut that hits all gateways at once gives each the same bytes as a blackout does, so a plain stock watch can still be silent for 30 s. A gateway that knows no other ends its streams in a silent blackout.
A client that waits only 5 s for a renewal still leaves by itself. With 3,000 controllers at three gateways on a busy machine, and no write for 8.7 s, 1,171 did so, and the gateways ended none.
