# Two builds of one format connected, and diverged

2027-01-10

**How it showed.** A tester ran `b2c32617` beside a later build, and deleted a large range. All replicas loaded their state again, one was out for 8 s, and the deletion timed out. Only the changelog forbade the mix.

**Cause.** Both had wire format 7. The later one gave a flag in the entry a second meaning, which the earlier one decoded and ignored.

**Fix.** The formats are 8, and [a link's name has a fingerprint of applying](../protocol/an-entry-names-its-rules.md).

**Test.** `TestEachRecordedLogReplaysAsItFirstRan`, and the case "other rules" among the transport's refused peers.

**Cost.** No build of format 7 connects to this one, so that upgrade has a stall.
