# A far mirror made no cut under load, and said nothing

2027-01-10

**How it showed.** On separate machines at 50,000 ops/s, a mirror's lag rose by a second each second, on a link that was 12% used. Nothing was logged. A tester repeated it on one machine with a round trip of 400 ms.
At 150 ms a first base of 100 MB was not whole in a minute. Another tester's mirror never got a base over 400 kbit/s.

**Cause.** Every piece had 1 MiB, which is half a second of that load, and only one that reaches the present has a cut. A base got what time the cuts left, in parts of 1 MiB for each round trip.
On the thin link 1 MiB took longer than the timeout. Only failed calls were logged.

**Fix.** The mirror says how much room a piece may have, from 16 KiB to 8 MiB, and one call can bring a part of a base and a cut. A goroutine of its own logs `held-up` whenever the last restorable cut is over 2 s old.
[The design](../speed/a-mirrors-pieces-fit-its-link.md) has the figures.

**Test.** `TestAMirrorKeepsUpWithABusyGroupAtAnyRoundTrip`, `TestAMirrorOnAThinLinkGetsABase`, `TestAMirrorThatIsBehindSaysSo`.

**Cost.** A far mirror that catches up holds up one replica for up to eight times as long at once. The work in all is the same.
