# A large deletion held up the watches of other keys

2027-01-06

**How it showed.** An independent tester of the promises deleted 450,000 keys while three watches followed them. Writes stalled for about 3 s, but a quiet watch of other keys had no
notice of progress for 7 to 15 s, and a request for progress went unanswered for over 3 s.

**Cause.** So large an entry is not passed on the feed, so every watcher reads it from history. All shared one read, and none moved on before its last piece had come.

**Fix.** A second goroutine reads large revisions. When the first finds that a revision is large, `watch/history.go` `leaveLarge` passes on the watchers that its beginning concerns.
The first goes on for the others, and only scans past those keys. In the same case on one busy machine, the watches of other keys were then 0.6 s later than the writes.
They still wait [while the entry is applied](a-replica-said-ready-while-a-long-entry-held-it-up.md), and behind a long read at their replica.

**Test.** `TestLargeRevisionHoldsUpNoWatchOfOtherKeys`.

**Cost.** The first piece of a large revision is read twice. While both goroutines read, history can take more than its half of the state machine's time.
