# A batch of an ended process failed a later write

2027-01-06

**How it showed.** CI's fresh seed 2295956121688 failed: 3.3 s after the last fault, one write got an unknown outcome.

**Cause.** A replica lost power with batches on their way. One of them reached the leader late and without its predecessors, and waited there for 2 s. Meanwhile the replica had started again, and had counted up to that batch's number.
The leader ordered the old batch, which is allowed, since its outcome was unknown. The new batch with the same number could then never be ordered. Nothing was lost or applied twice.

**Fix.** A leader drops a small batch that has waited 0.4 s for a predecessor, if the link to its origin has no queue. An origin that still wants such a batch sends it again sooner than that.
The case is still possible within those 0.4 s. To rule it out, a batch would have to name its predecessor, which changes the format, or be given a new number, which risks applying a write twice for the sake of sparing a client one retry.

**Test.** `TestABatchOfAProcessThatHasEndedFailsNoLaterWrite`. The seed passes too.

**Cost.** If a batch is lost and over a megabyte waits behind it, the small batches beyond that megabyte can be sent once more.

**Still open.** A batch that a running process gave up in an outage can take a later one's number in the same way: `TestKnownBugABatchThatWasGivenUpFailsAWriteAfterAnOutage`.

**Since then.** [A batch's number is never used again](../protocol/a-batchs-number-is-never-used-again.md), which replaces this fix and ends that case.
