# Verify the replica's own memory before any step that cannot be undone

2027-01-05

**Problem.** The consensus node acted on fields of its own memory, in ways that could not be undone, in steps that came
before the tick's self-check. "Evidence is checked when it is used" was true of what peers say, and not of the replica's
own memory.

**How we knew.** A second reader of [the proof](../../spec/CONVERGENCE.md) found nine holes of this shape in code that
had passed 57,000 seeds. One hole lost the whole state without a new epoch. We then wrote a stricter test. After the
reader's first five fixes, its first 15,000 bit flips in a group of one gave 7 epochs and 2 hangs.

**Options.** Not recorded, except for the one case that was left unfixed (see below).

**Choice.** Check each such field before the step that depends on it, as the table lists. Test that corruption of memory
alone loses nothing, in groups that have no replica to spare. After the fixes, 63,000 flips, zeros and old values cost
no vote, write or epoch, with one exception.

**Wrong guesses.** We had taken a restart from disk as the cure for all corrupt memory. It is a cure only while the
corrupt memory has not yet been written to the disk. We also expected the simulator's next bugs to come from larger
groups. They came from smaller groups: the simulator had hardly ever been run with one replica, where every fault hits a
majority.

## Why the seeds had passed

The seeds scramble memory all the time, but they check only the product's promises. A minority may suffer any harm,
since the other replicas will repair it. Once a majority has been hit, a new epoch is a right answer. So a flip that
made a replica delete its own log was invisible in both kinds of seed. And a scramble of twenty places nearly always
hits a place that the self-check sees, so the replica restarts before a subtle flip can matter.

## The stricter test

If only memory is damaged, the disks are sound, so nothing at all should be lost. A scripted test now demands that of a
group of one, and of two replicas out of three. It flips one place at a time. It draws the *field* first and then the
instance, so that a lone flag is hit as often as a log.

| one flip in | what followed | fix |
| --- | --- | --- |
| the root of the last checkpoint, zeroed | zero meant "the empty state", which became the base | believe the root only together with its applied state |
| the state machine's applied state, with a restart of the consensus node | entries were applied twice | a checksum |
| the anchor's position | the next write trimmed the whole log | check it before each write |
| the mark's incarnation | the replica evicted itself | verify the mark first |
| the mark, on its way to the disk | a bad mark replaced a good one | the log writer verifies it |
| the list of unwritten records, or a `stored` flag | the mark named a record that was never written | count the records against the chain |
| the log's index of its files | "my memory is corrupt" came with "this record is lost" | a log with corrupt memory reports no loss |
| a log file's number | another file was deleted | a checksum |
| the ballot in an applied state | the state was never sealed, and so never outvoted; writes stopped for good | compare the ballot with its entry |
| the last seal, in a group of one | no peer was there to repeat it | the replica repeats it to itself |

Another 9,000 flips hit the same field on all three replicas at once, and lost nothing silently. A trial with flips in
the messages between a replica's actors found only that a mark which is damaged as it is read counts as lost.

## Not fixed

A flip in the checkpoint store's list of its files can still cost the checkpoint. Guarding that list would take a
checksum on every one of a million entries, or reading each file before it is reused. Any other replica has the
checkpoint, so we left the case. The test lets a group of one open an epoch for it, and demands only that the loss is
announced.

## Three more bugs, found elsewhere

- **An epoch was used twice.** That has [its own page](an-era-waits-for-the-clock.md).
- **The index wrapped around.** A forged reset put it at 2^64 − 1. That raised the alarm, but the writes in flight took
  the index back through zero, so the reset that followed found a sane index and repaired nothing. The index now stays
  at its limit.
- **The self-check never reached the end of a busy log.** It went upwards by 2 entries a tick while the log grew by 7,
  so a corrupt unlinked entry stayed for good: one seed in 75,000. The reader of the proof had warned that a growing log
  doubles the time of a pass, and we had only made the pass quicker. It now goes downwards.
