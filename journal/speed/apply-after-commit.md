# An entry is applied after it commits, not when it is accepted

2027-01-04

**Problem.** A write takes one round to commit, and another to agree on its result. If a replica applied an entry while
storing it, its signed state hash could be its acknowledgement, and one round would do.

**How we knew.** We [built that and measured it](build-four-trade-offs-both-ways.md). Entries were applied as they
arrived, except those that order a checkpoint, and a state hash was signed once the replica's vote covered it. Undo used
the path that exists: a state that is not on the log is loaded again and replayed.

**Options.** Applying on accept, against applying after commit: p50 was 8.1 ms against 8.2, and the peak 244,000 against
236,000. On nine machines, before state hashes were sent at once, p50 was 15.9 against 17.7, and 12.3 against 11.3. We
did not run it on slow links, where it should save most: half a round trip of the two.

**Choice.** After commit. Applying on accept would cost seconds of reloading at a change of leader, or an undo log that
can be corrupted.

**Wrong guesses.** We expected to save a third of the wait. But the second round has no disk write in it, and took only
0.4 ms on one machine. And reads lose what writes gain, since they run on a state whose seal then waits for a disk.

**Since then.** [Overturned](apply-on-accept.md), once it was tried on slow links.
