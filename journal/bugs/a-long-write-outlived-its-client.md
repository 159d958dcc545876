# A long write through a gateway outlived its client, and Keelhaul's own clients never got a long reply

2027-01-10

*Since then.* [An echo](a-closed-socket-passed-for-a-client-that-waited.md) has replaced the probes.

**How it showed.** A tester of [the slices](../clients/whatever-is-long-crosses-a-gateways-link-in-slices.md) used a link of 128 kbit/s. `keelhaul put` of 130 KB was killed, and its value undid a later put 13 s on.
So did that of a controller which was cut off from its gateway, 12 s after its timeout. Both were new with the slices. And the clients for Go and Python never got a value of 200 KB, whatever their timeout.

**Cause.** A call was prolonged unless there was news that its client had left. Calls of Keelhaul's own API carry no such news, and a client that is cut off sends none. While a call lasted 3.5 s at most, that was below every timeout.
Keelhaul's clients leave an endpoint that is silent for 8 to 10 s, and each retry began the transfer anew.

**Fix.** A prolonged call needs proof. The gateway has TCP probe its client every second. The call ends if the connection does, or after 5 s of silence. Past its first 3.5 s, a write gets a permit only within 250 ms of a packet from its client.
The gateway also tells a client that its call is crossing: by a message on Keelhaul's stream, or by `100 Continue` if it has sent `Show-Life`. The clients take that as they take arriving bytes.

**Test.** `TestTheLongWriteOfAClientThatIsCutOffDoesNotUndoItsNext`, `TestAnIdleClientIsHeardUntilItHangsUp`, `TestACallThatCrossesAGatewaysLinkShowsLifeIfAsked` and `TestAStreamSaysThatItsCallIsCrossing`.
The clients' part was checked only by the tester's script, on running programs: 15 s in each language, as directly.

**Cost.** Such a write waits up to a second for the next probe. Each request of Python and C has 14 more bytes.

**Wrong guesses.** That a connection's socket is the one that was accepted. The loop that serves gRPC takes a copy and closes that, so at first every such client seemed to have gone.

**What is left.** A proxy answers the probes in its client's place.
