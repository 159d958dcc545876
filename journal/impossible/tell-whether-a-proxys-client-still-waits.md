# No gateway can tell whether a proxy's client still waits

2027-01-10

**Problem.** A client behind a proxy is cut off from that, gives up a long write, and writes again by another way. The first write is still crossing a thin link, and lands later.

**How we knew.** In one run the client waits. In the other it is cut off once its request has reached the proxy. The proxy has no news in either, and answers [each echo](../bugs/a-closed-socket-passed-for-a-client-that-waited.md) itself.
So the gateway gets the same bytes at the same times, and the write should apply only in the first run. Waiting does not help, since the cut can last longer.

**Options.** *To refuse* every write that needs over 3.5 s, as b4ced4d7 did, fails the client that waits: a gateway cannot tell a proxy from a client. A stock client would not send it again.
*To ask in the API itself* needs a client that knows the question, and those number their writes or can give them a condition.

**Choice.** The write applies, up to its gRPC deadline if it has one. With no gateway, the same proxy on the same link gives the same result: 100 KB landed 4.9 s after the hang-up, and through a gateway 4.6 s after.
A hang-up that reaches the proxy ends the write in both.

The expected failure is `TestKnownBugALongWriteOutlivesAClientThatIsCutOffFromItsProxy`.
