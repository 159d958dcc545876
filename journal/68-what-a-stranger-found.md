# Three wrong answers that an outsider found

A checker who had read only the documents ran new faults against small groups. Full disks on a majority, read-only directories, two
processes on one seat, flipped bits on the wire, restores cut short and corruption with a minority down all held. These did not.

**A watch went back 20,000 revisions,** on one replica of three, about once in sixty injections of counters near 2^64. Replies leave under a
majority's seal, and queued events carry a checksum. But *which* events a watcher is owed was three plain numbers. The broker's index
turned negative, and every watcher fell back to where it had last caught up. We had one test for that index, with a value that a later barrier
found; the damage was done before the barrier. An index one too high skipped an event, with nothing to find at all.

To compare each event with the last that was sent would stop repeats, but not skips. So the numbers have checksums, and are checked before they
are replaced and before anything is delivered (`watch/verify.go`). A failure ends the stream, and the client goes on from its own revision.
Rot in the length of a queue could still drop an event, in the moment for which one waits.

**A group of one answered with index 10, after 45,981.** The counter was hit in the middle of an entry, and wrapped. A larger group outvotes
that. Now an index that falls counts as damage. Other rot within an entry is still beyond a group of one.

**An epoch's record was untrue.** After proof of a rollback it said that writes after index 52 may be lost. The lost ones were 3 to 7: the group had gone on
from 2 by another way, and reached 52. Our story for this wrote nothing after the rollback, so the tip happened to be the fork. A seal does not show
where two logs parted, so the record now says that anything may be lost.
