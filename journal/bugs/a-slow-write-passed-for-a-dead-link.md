# A write that took over a second to cross a gateway's link passed for a dead link

2027-01-10

*Since then.* [A write crosses in slices](a-long-message-stopped-a-gateway.md), for as long as it needs.

**How it showed.** A tester wrote 30 KB through a gateway with a link of 128 kbit/s. It always timed out, and took the link's other writes with it.

**Cause.** A replica hears a message only when it is whole. The gateway allowed a second without being heard, whatever it had sent.
A very long message also passed for a longer round trip, and a test had been changed to look before it.

**Fix.** The gateway knows what it has sent, so it allows the time that its longest message takes at 64 kbit/s, up to the 3.5 s that a call lasts. Permits are unchanged: the write arrives with one that has lapsed, and waits for the next.
Messages that waited behind one of over 256 KiB give no round trip.

An earlier trial, whose code was not kept, sent long messages in slices. That needs a change of protocol, and the replica's window opens wide only for one long message, so 1.5 MB would take six round trips and not two.
A link that only showed progress would also stay in use for minutes under a write that nobody waits for, with renewals behind it.

**Test.** `TestAWriteMayTakeSecondsToCrossItsLink`, `TestAWriteThatCannotCrossInTimeNeitherAppliesNorHoldsTheLink`, and `TestRequestsPassOverALongPath` as it first was.

**Cost.** A replica that speaks but does not listen is left after up to 3.5 s, and not 1 s, if the gateway has just sent it over 4 KB at once.
