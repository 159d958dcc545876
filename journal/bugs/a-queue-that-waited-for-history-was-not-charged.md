# A queue that waited for history was not charged

2027-01-06

**How it showed.** An independent tester of a fix opened streams whose watches were kept behind for a second while large values were written, and then stopped reading. Each stream added 17 MB to the replica: 3,005 MiB at 160 streams, with 74 charged.
That needed [a change that has since been undone](watches-that-resume-in-turn-each-read-the-history.md). Without it a watcher must be behind on a long history, and one try at that was inconclusive.

**Cause.** A stream counted the bytes that had been queued since its last batch. A watcher that is behind keeps its queue past a batch, so when that queue was taken at last, nothing was reserved for it.

**Fix.** The count goes on to include the queues that a batch leaves.

**Test.** `TestQueueThatWaitedForHistoryIsChargedWhenItIsTaken`.

**Cost.** While a watcher is behind, its stream reserves room for its queue with each batch. So 34 readers that resumed behind a busy writer caught up in 25 s, against 12, in one run on one machine.
