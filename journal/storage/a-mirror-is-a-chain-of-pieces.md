# A mirror is one chain of pieces, and its bases are read between its cuts

2027-01-10

**Problem.** A lost region cost up to 25 hours of writes, since backups were nightly. They were not encrypted, and had no audit records or revocations.

**How we knew.** A trial as a new user destroyed all five machines of a region. A prototype then showed that a backup's cursor, asked again after its last page, gives a consistent cut.

**Options.**

| question | options | taken |
| --- | --- | --- |
| what to copy | the log, which needs the group's secret; cuts | cuts |
| a fresh base | a second backup beside the cuts, which needs history for its whole length and reads each change twice; a plain scan between the cuts | the scan. The cuts that follow make it exact. |
| leases, which have no history | all in each cut, 520 KB for 20,000 in the prototype; those of changed keys, and all once a minute; sums of buckets | sums of 1,024 buckets. With the second, a lock's lease could come back without its key, and its holder would go on renewing. |
| producers | all; buckets, of which nearly all change in each cut of a busy group; those whose stored response has a recent index | the last, with one sum that shows a retirement |
| checking the content | a sum of all records in the state, which changes the disk format; a checksum that the replica gives each piece, with the cursors inside | the second, with the sums of leases and producers, and the exact size |
| encryption | one age stream for a file, which holds back up to 64 KiB; an age file for each piece | for each piece, at about 200 bytes, or 1.6 KB with a post-quantum key |
| remembering a loss | a mark in a file, which can be damaged; a folder | a folder. Removing it is the operator's answer. |

**Choice.** One request, `MirrorRequest`, which changes no state and no format. One goroutine asks, and appends each piece as the replica sent it. Labels in the clear chain the pieces by checksum and by cursor,
so the mirror finds a damaged file, or a cursor that was corrupted in its own memory, with no key. A second goroutine reads that chain again and again, and is the only one that deletes.

**Wrong guesses.** We meant to hand a group the mirror's list of revocations as it is. But a list names replicas by seat, in every group of an authority: revoking r2 in the north would shut out r2 in the south.
So `restore` holds such a list back, unless it is given the authority to sign it again.

## What it does not check

No sum covers the values of all keys at a cut. A replica that gave a wrong piece in both of its runs of the read would go unnoticed unless the sizes differed, as with any read.
A note in a lock's queue takes no revision, so a cut has it only from the key's next change or the next base. A repair drops such notes too.

Damage to a part of a base also costs the cuts after it, though they could have done with the base before. Separate files would mend that, for a second chain and a second kind of gap.
