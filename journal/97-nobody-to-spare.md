# One flip, with nobody to spare

**Problem.** A second reader of [the proof](../docs/CONVERGENCE.md) found nine holes in code that had passed 57,000 seeds. One
lost the whole state without a new epoch. All had one shape: the core acted on a field, in a way that could not be undone, in a
step that came before the tick's audit. "Evidence is checked when it is used" was true of what peers say, and not of our own memory.

**Why the seeds had passed.** They scramble memory all the time, but they judge by the brief. A minority may come to any harm, since the
others will mend it; and once a majority has been hit, a new epoch is a right answer. So a flip that made a replica delete
its own log was invisible in both kinds of seed. And a scramble of twenty places nearly always hits one that the audit sees, so the
replica restarts before the subtle one can matter.

**A stricter question.** If only memory is damaged, the disks are sound, so nothing at all should be lost. A story now asks that of a
group of one, and of two out of three. It flips one place at a time, and draws the *field* first and then the instance, so that a
lone flag is hit as often as a log. Its first 15,000 flips in a group of one gave 7 epochs and 2 hangs, after the reader's first five fixes.

| one flip in | what followed | cure |
| --- | --- | --- |
| the root of the last checkpoint, zeroed | it meant "the empty state", and became the base | believe it only beside its stamp |
| the machine's stamp, with a restart of the core | entries were applied twice | a checksum |
| the anchor's position | the next write trimmed the whole log | check it before each write |
| the mark's incarnation | the replica evicted itself | verify the mark first |
| the mark, on its way to the disk | a bad mark replaced a good one | the scribe verifies it |
| the list of unwritten records, or a `stored` flag | the mark named a record that was never written | count them against the chain |
| the log's index of its files | "I am confused" came with "this record is lost" | a confused log reports no loss |
| a log file's number | another file was deleted | a checksum |
| the ballot in a stamp | it was never sealed, and so never outvoted; writes stopped for good | compare it with its entry |
| the last seal, in a group of one | nobody was there to repeat it | repeat it to oneself |

After these, 63,000 flips, zeros and old values cost no vote, write or epoch, with the one exception below. Nor did 9,000 that hit the same field
on all three at once lose anything silently. A trial with flips in the mail between actors found only that a mark which is
damaged as it is read counts as lost.

**Not cured.** A flip in the shelf's list of its files can still cost the checkpoint. To guard that list would take a checksum on
every one of a million entries, or a reading of each file before it is reused. Any other replica has the checkpoint, so we left
it: the story lets a group of one open an epoch for it, and demands only that it says so.

**What we got wrong.** We had taken a restart from disk as the cure for all memory, which it is only while memory has not yet written to
the disk. And we expected the simulator's next bugs from larger groups. They came from smaller: it had hardly ever been run with one replica, where
every fault is a majority's.

## Two more, from elsewhere

- **An epoch was used twice.** Each reset took the clock or the last era plus one, whichever was more. Nine resets in a second and a half ran
  ahead of the clock, and a group that was then wiped started from below them. An outside check saw it on real processes, minutes after
  a seed of one replica did. Now an era that would be ahead of the clock waits, for a second at most.
- **The index came round.** A forged reset put it at 2^64 − 1. That raised the alarm, but the writes in flight took it back through
  zero, so the reset that followed found a sane index and mended nothing. It now stays at its limit.

And one more. **The audit never reached the end of a busy log.** It went upwards, 2 entries a tick, while the log grew by 7, so a rotten stray stayed for good: one seed
in 75,000. The reader of the proof had warned that a growing log doubles its round, and we had only made it quicker. It now goes downwards.

