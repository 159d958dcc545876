# Each entry costs two syncs: the log, and then the mark

2027-01-04

**Problem.** Each entry costs a synced write to the log, and then another to [the
mark](../storage/keep-the-mark-apart-from-the-log.md). Is the second worth it?

**How we knew.** We [built a version with one sync and measured it](build-four-trade-offs-both-ways.md). It wrote the
mark only when more than the log's head had changed, and at every 32nd write.

**Options.** (1) One sync. With nine replicas on one disk, p50 fell from 8.2 ms to 6.8 and the peak rose 5%, while p99
showed nothing. With a disk each, p50 was 13.1 in one run, against 11.3 and 11.9 in others, so no gain could be seen.
(2) Both writes at once, which we dropped on paper. A power cut could then leave a majority with marks that name a
record which nobody has. That looks exactly like corruption, so a plain power cut would open an epoch. (3) Two syncs, in
order.

**Choice.** Two syncs. With one, a replica that loses the end of its log cannot know that it acknowledged more. It would
vote as if it had not, and one such replica, with four others absent, loses a write without a trace.

**Wrong guesses.** Not recorded.
