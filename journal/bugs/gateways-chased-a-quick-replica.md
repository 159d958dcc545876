# Gateways chased a quick replica after a power cut

2027-01-10

**How it showed.** In the logs of a run with 200,000 controllers. In the ten seconds after the group served again, each of 12 gateways changed its replica up to six times. In an earlier run two of them stopped serving meanwhile, and ended 10,000 streams each.
The log did not say why a gateway moved. Once it did, 34 of 44 moves left a replica that was slow.

**Cause.** After a power cut a replica is slow when it has requests, since those must read its disk. So whichever had no gateway looked quick, until one came. Each move sends the reads and renewals in hand again, and holds up writes.

**Fix.** Each move from a slow replica lets the gateway bear the next three times as long: 0.5, 1.5, 4.5 and then 13.5 s. That runs out while its replica is quick. Meanwhile it does not move to even out the numbers either. A replica that is silent, lags or cannot serve is left as before.

**Test.** `TestAGatewayStopsMovingIfItsOwnLoadMakesEachReplicaSlow`: 4 moves in 30 s, where there were 50.

**Cost.** A gateway that meets two slow replicas in a row stays a second longer at the second.

**Wrong guess.** That the gateway's own starved goroutines made its links look silent.
