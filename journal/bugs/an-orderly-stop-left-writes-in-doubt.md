# An orderly stop left writes in doubt

2027-01-10

**How it showed.** A tester of the public interfaces sent SIGTERM to a gateway, and then to a follower, while eight clients wrote through it. The rest of the group served on.
In six stops each, 3 writes at the gateway and 19 at the follower were answered with `request timed out`, which leaves their outcome unknown.

**Cause.** The signal ended the context that all of a worker's goroutines share. So the replica's node, or the gateway's link, stopped at the same moment as the port, and the batcher failed every batch that had left.

**Fix.** The signal first drains the batcher. That refuses clients' new requests as `stopping`, which sends them elsewhere, and waits up to 2 s for the writes that it has taken. After 50 ms more, for the sockets, the context ends.
A gateway sends a call again if its replica refuses it so. A worker that finds itself damaged still stops at once. The same script now finds no unknown outcome, in one run.

The drain is a time and not a flag, since a flipped flag would refuse every call for good.

**Test.** `TestAnOrderlyStopAnswersTheWritesInHand` failed five times of five without the fix. `TestADrainRefusesNewCallsAndAnswersThoseInHand` has the limits. No test of the project's stops a real gateway under writes.

**Cost.** Every stop takes 50 ms longer. If the writes get no answer, as when the whole group stops at once, it takes 2 s longer, and so do last words.

**Left.** A leader does not hand over, so writes that other replicas have sent it fare as in any election. Requests that were on their way [came next](an-orderly-stop-cost-far-clients-their-writes.md).
