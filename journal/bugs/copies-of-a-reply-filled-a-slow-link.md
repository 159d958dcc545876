# Copies of a reply filled a slow link

2027-01-06

**How it showed.** An independent tester of [the fix for slow refills](a-slow-refill-fetched-the-same-records-again.md) wiped four replicas of five. The survivor had 3 MB, and an
uplink of 2 Mbit/s, so the refills needed 50 s. The first write came after 198 s, or not at all.

**Cause.** No reply had arrived yet to say how slow the link was, so each fetch was repeated every few seconds. The survivor queued every copy of the reply, and new replies waited behind them.

**Fix.** The repair lane does not queue a large frame while the same frame is still waiting to leave. That needs no estimate of time.

**Test.** `TestACopyOfAReplyThatIsStillQueuedIsNotSent` in `internal/transport`. On one busy machine the first write then came after 76 s and 77 s. That still misses the 30 s, as any refill
must that its link cannot carry.
