# A change, a reply or a write that needed seconds to cross a gateway's link never arrived

2027-01-10

**How it showed.** Three testers found it: of gateways, of limits, and of the public interfaces. One watched change of 300 KB never crossed 1 Mbit/s, nor did a list of 0.9 MB cross 2 Mbit/s. The gateway changed its replica for ever.
At 128 kbit/s a burst of 2,000 small changes cost another client its lease. That a write of 50 KB always timed out there was known.

**Cause.** The replica's word that it had heard the gateway waited behind the long message, so the link passed for deaf while its bytes arrived. A call ended after 3.5 s whatever its progress, and was then asked for again.
Beats, renewals and changes shared one queue, which was bounded in megabytes.

**Fix.** [Whatever is long crosses in slices](../clients/whatever-is-long-crosses-a-gateways-link-in-slices.md). A link is deaf only for as long as the replica itself says that no byte has come.
The same mistake was in three more places. The client port ended a connection whose call had taken 8 s. The broker's check took a read of 14 s for corruption.
And the clients for Python and C left a watch whose state was still crossing, so a gateway now sends them lines with no entries meanwhile.

**Test.** `TestNoLinkIsTooThin`, `TestALongWriteAppliesOnlyIfItsClientWaitsForIt`, `TestABurstOfSmallChangesCostsNoLease`, `TestAFloodOfShortCallsCostsNoLease`, `TestClientsShareALinkEquallyHoweverManyCallsTheyMake`,
`TestAHeldLongWriteDoesNotUndoALaterOne`, `TestACallHasNotHungWhileItIsExcused` and `TestAWatchIsNotSilentWhileItsStateCrossesAGatewaysLink`.
The second replaces the test that a write of 1 MiB at 128 kbit/s fails. It still demands that a renewal passes, and that a write whose client has left never applies.

**Cost.** The link's messages have changed, so gateways and replicas are upgraded together. Each names its version first, and refuses another. The design's page has the figures.
