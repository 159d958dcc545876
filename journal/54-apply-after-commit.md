# Apply after commit, or on accept

**Question.** A write takes one round to commit and another to agree on its result. If a replica applied an entry while
storing it, its stamp could be its acknowledgement, and one round would do.

**Built.** Entries were applied as they arrived, except those that order a checkpoint, and a stamp was signed once the
replica's word covered it. Undo was the path that exists: a state that is off the log is loaded again and replayed.

**Measured** ([how](51-four-trade-offs.md)). p50 was 8.1 ms against 8.2, and the peak 244,000 against 236,000. On nine
machines, before stamps left at once, p50 was 15.9 against 17.7, and 12.3 against 11.3. I did not run it on slow links, where
it should save most: half a round trip of the two.

**Wrong guess.** I expected a third off. But the second round has no disk write in it, and took only 0.4 ms on one
machine. And reads lose what writes gain, since they run on a state whose seal now waits for a disk.

**Choice.** After commit. The other would cost seconds of reloading at a change of leader, or an undo log that can rot.
