# A far gateway missed its times, and made a near one end its streams

2027-01-10

**How it showed.** A tester of gateways used a path of 600 ms. A gateway that was cut off kept its streams for up to 5.5 s, not 2. After a move it had no warm link for 5 to 15 s. A heartbeat of 0.5 s came every 1.5 s.
And in a blackout, a near gateway that advertised the far one ended its stock streams after 1.5 s, not 30.

**Cause.** Each time was counted from the end of something that takes round trips: the link's patience, the last look around, the last barrier, and the witness's own verdict.

**Fix.** A gateway counts how long no replica has sent it a byte, which distance does not change. After 0.5 s it tells other gateways that it is out of touch, under a name of its own in gRPC's health service.
After 1.7 s it ends the streams that rely on no evidence of a blackout. It opens a warm link as soon as it has none, and takes that after three quarters of its patience: with the warm link alone, a paused replica still stalled writes for 3.3 s. A far gateway starts a barrier for heartbeats every 0.4 s, whether or not the last has ended.

**Test.** `TestAFarGatewayReplacesItsWarmLinkAtOnce`, `TestAFarGatewayThatIsCutOffSaysSoInTime` and `TestAFarGatewaysHeartbeatsComeOnTime`.

**Cost.** A far gateway with such watches runs 2.5 barriers a second, where it ran fewer than one.

**What is left.** The tester pauses a replica about 1.5 s after the gateway has begun to serve. Writes stalled for 2.6 to 2.7 s in three runs, and for 4.2 s in a fourth. Probably its warm link was still being opened; that was not traced.
Stock streams that require no leader still end up to 5 s after a far gateway is cut off. To ask its witnesses takes three round trips, and to end them sooner would end them in every blackout.
