# A watch that was behind fell silent at a busy gateway, and never caught up

2027-01-10

**How it showed.** A tester of [the slices](../clients/whatever-is-long-crosses-a-gateways-link-in-slices.md) filled half of 1 Mbit/s with changes, and cut the link for 4 s. In 3 of 5 runs Python's watch then got nothing for a minute.

**Cause.** A watch that is behind beat only after a barrier, and that now waits behind the changes that are crossing. Its lines came up to 2.2 s apart. The client left after 1.2 s, and began again with more to read.

**Fix.** Such a beat claims no progress. A gateway that hears its replica sends it by the clock.

**Test.** `TestAWatchThatIsBehindBeatsWhileChangesFillTheLink`.

**Cost.** None that was seen. A watch that is current still beats behind the changes, so a heartbeat of 0.5 s can be late on a full link.
