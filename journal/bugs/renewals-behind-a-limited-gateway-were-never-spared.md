# Renewals behind a gateway with limited rights were never spared

2027-01-10

**How it showed.** A review of the design found it by reading. A direct connection has one renewal in 3 s admitted unjudged, since a controller whose renewal is refused connects again, which costs a hundred renewals.
Behind a gateway with limited rights none was, and all its clients counted as one flood. We did not bring a fleet down by it.

**Cause.** [Such a gateway may have been stolen](a-stolen-gateway-had-a-share-for-each-name.md), so the replica believed none of its claims.

**Fix.** It believes 2,000 a second on a link, for requests that it can see are renewals. A full gateway's fleet sends 1,700.
A gateway also no longer tells a call's age, only whether it is to be judged. The replica uses ages to measure its own sockets, and what a gateway has held says nothing of those. So the rule that excused outages and crossings from that age went too.

**Test.** `TestAGatewayWithLimitedRightsHasAFleetsRenewalsSparedAndNoMore`. `TestAnIdleReplicaTakesTheCallsThatWaitedOutAnOutage` still passes.

**Cost.** A thief can have 2,000 renewals a second served on each link in an overload, as on 6,000 direct connections.
