# A native write that was cancelled went on crossing a gateway's link

2027-01-10

*Since then.* [An echo](a-closed-socket-passed-for-a-client-that-waited.md) has replaced the probes.

**How it showed.** A tester of [the fix for long writes](a-long-write-outlived-its-client.md) put 200 KB by `keelhaul.v1` over 128 kbit/s, with a deadline of 2 s, and then a new value on the same connection. At 15 s the key held the old one.
And a stock client that hung up during a cut of 2 s had its write applied 2.5 s later.

**Cause.** Native calls had no sender, so the gateway asked only TCP, and the machine of a client that has cancelled still answers. A socket that was closed also answers a probe at once, but repeats its hang-up only after its back-off.

**Fix.** At a gateway a native call ends with its gRPC call. A write that was prolonged ends for good after 2 s with no answer, and not 5.

**Test.** `TestAGatewayLearnsThatANativeCallWasCancelled` and `TestALongWriteEndsOnceItsClientHasMissedAProbe`.

**Cost.** One lost probe can refuse a long write, which may be sent again.

**What is left.** A shorter cut can still delay a hang-up: `TestKnownBugALongWriteOutlivesAHangUpThatAShortCutDelays`. The Go client keeps its stream when it gives one call up, so that call goes on crossing, as it does to a replica over the same link.
Its own next write is safe. The cures would be a ping that queues behind a cancellation, and a list of given-up calls on the stream. Neither was tried.
