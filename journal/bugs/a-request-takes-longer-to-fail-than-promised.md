# A request takes longer to fail than promised

2027-01-07

**How it showed.** An independent tester of the promises cut nine replicas, one after another, so that each reached only one. Small puts failed as timed out after 4.4 s, and on full processors after up to 5.2, against the promised 3.5 (P39). No answer was wrong.

**Cause.** A request may wait 1 s in the batcher's queue, or 3 s if it is a large write. The 3.5 s for its reply begin only when it leaves the queue.

**Fix.** None. Counting from its arrival would fail writes that are about to be answered, with an unknown outcome, and most of all after an election. That has not been tried.

**Test.** `TestKnownBugARequestWaitsInTheQueueAndThenForItsReply`.

*Since then.* A request's 3.5 s count from its arrival, and include a wait for the list of revocations. It fails alone, and the rest of its batch waits on. One that is still queued after 3 s is refused.
The cost is an unknown outcome for a write that would have been answered later. See `TestTheTimeOfARequestIncludesItsWaits`.
Writes of over 16 KiB keep both waits: `TestKnownBugALargeWriteWaitsInTheQueueAndThenForItsReply`. On a full link each waits for most of 3 s, so with that rule all would be sent and none confirmed.
