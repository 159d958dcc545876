# An orderly stop cost far clients their writes

2027-01-10

**How it showed.** A tester of clients and gateways put eight Python writers 100 ms from the group, and sent their follower SIGTERM five times. Of 846 plain writes 23 had unknown outcomes, and through a gateway 36 of 815. None had applied.

**Cause.** The port closed 50 ms after the last write in hand, while the next ones were on their way. A gateway was not told of the stop, so it repeated its refused writes there until the link broke.

**Fix.** If anybody is connected, the process goes on refusing for 0.7 s, which is over the longest round trip that is promised. A replica's standing says at once that it is stopping, so its gateways send it nothing more.

**Test.** `TestADrainOutlastsAFarClientsNextWrite` and `TestAnOrderlyStopOfItsReplicaCostsAGatewayNoWrite`.

**Cost.** Such a stop takes 0.7 s longer, but no more than 2 s in all. A client with only that endpoint waits as much longer.

**A design that lost.** To linger until no write has come for a while. A client that repeats at once would make every stop take the whole 2 s.

The tester's script then had no unknown outcome in 978 writes through a gateway. Directly, with a second endpoint, it had none in 698, against 21 in 417 before.

**What is left.** A client that was idle, or that has no other endpoint, can still send a plain write just as the port closes: 12 of 645 in the script as it was written. Numbered writes are safe.
