# The numbers that say which events a watcher is owed have checksums

2027-01-04

**Problem.** A watch went back 20,000 revisions. Replies leave under a majority's seal, and queued events carry a
checksum. But *which* events a watcher is owed was three plain numbers. The watch broker's index turned negative, and
every watcher fell back to where it had last caught up. An index one too high skipped an event, and left no trace.

**How we knew.** A tester who had read only the documents ran new faults against small groups. The watch went back on
one replica of three, about once in sixty injections of counters near 2^64. The same tester found two more wrong
answers, below.

**Options.** (1) Compare each event with the last event that was sent. That would stop repeats, but not skips. (2) Give
the numbers checksums.

**Choice.** The second. The numbers are checked before they are replaced, and before anything is delivered
(`watch/verify.go`). A failure ends the stream, and the client goes on from its own revision. Corruption in the length
of a queue could still drop an event, in the moment for which the event waits.

**Wrong guesses.** Two of our tests had covered less than we thought. The one test of the broker's index used a value
that a later read barrier found, but the damage was done before the barrier. And our test of a rollback's record (below)
wrote nothing after the rollback, so the log's tip happened to be the point where the logs forked.

## A group of one answered with index 10, after 45,981

The counter was hit in the middle of an entry, and wrapped. A larger group outvotes that. Now an index that falls counts
as damage. A group of one still cannot detect other corruption within an entry.

## An epoch's record was untrue

After proof of a rollback, the record said that writes after index 52 may be lost. The lost writes were 3 to 7: the
group had gone on from 2 with other writes, and reached 52. A seal does not show where two logs forked, so the record
now says that anything may be lost.

## What held

Full disks on a majority, read-only directories, two processes on one seat, flipped bits on the wire, restores cut
short, and corruption with a minority down.
