# One sync or two

**Question.** Each entry costs a synced write to the log and then one to [the mark](15-log-and-mark.md). Is the second
worth it?

**Built.** The mark was written only when more than its head had changed, and at every 32nd write.

**Measured** ([how](51-four-trade-offs.md)). With nine replicas on one disk, p50 fell from 8.2 ms to 6.8 and the peak
rose 5%; p99 showed nothing. With a disk each, p50 was 13.1 in one run, against 11.3 and 11.9 in others: no gain to be seen.

**Choice.** Two. With one, a replica that loses the end of its log cannot know that it acknowledged more. It would vote
as if it had not, and one such replica with four absent ones loses a write without a trace.

Writing both at once was dropped on paper. A power cut could then leave a majority with marks that name a record which
nobody has. That looks exactly like corruption, so a plain power cut would open an epoch.
