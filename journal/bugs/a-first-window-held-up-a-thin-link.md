# A transfer's first window held up everybody on a thin link

2027-01-10

**How it showed.** Four limits in the tests of [the slices](../clients/whatever-is-long-crosses-a-gateways-link-in-slices.md) had been loosened after failures. With them put back, five cases failed, all at 128 to 156 kbit/s:
a neighbour's renewal took 0.78 to 1.57 s, where 0.7 s and two round trips are allowed, and 2,000 bytes both ways took 308 ms, where 285 are.

**Cause.** A window began at 8 KiB on any link. That is 0.55 s of 128 kbit/s, and with transfers both ways a renewal met it twice. It also outlasted the renewal's life, so that was sent again.

**Fix.** After the empty flight that times a link's length, each end sends 1 KiB of padding. How much longer that takes gives the width, and a window begins at what the link carries in a round trip and 50 ms: from 1 to 8 KiB.
If other traffic held the padding up, a window that later grows raises the estimate. The other end already skipped such a slice, so the protocol is as it was.

**Test.** `TestNoLinkIsTooThin`, `TestAFloodOfShortCallsCostsNoLease` and `TestALongWriteAppliesOnlyIfItsClientWaitsForIt`, with their first limits.

**Cost.** 1 KiB each way, once for each link that is used.

**What is left.** A shaper that lets a burst pass hides the width from so short a probe. The window then begins at 8 KiB, as before.
