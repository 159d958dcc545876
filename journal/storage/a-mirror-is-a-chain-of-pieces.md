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

**Wrong guesses.** One is under "Large deletions". We also meant to hand a group the mirror's list of revocations as it is. But a list names replicas by seat, in every group of an authority: revoking r2 in the north would shut out r2 in the south.
So `restore` holds such a list back, unless it is given the authority to sign it again.

## Large deletions

The lag reached 4.8 and 5.1 s when 500,000 keys were deleted. We took that for the cost of reading them. A trace showed that those 23 pieces took 0.6 s. For the rest, the group refused to cut at all,
as it refuses a backup while it clears keys away in slices, since later slices fall behind the cursor. Now a piece names what is left of the deletion, and the reader applies that to all earlier pairs.
The lag is then at most 0.69 to 0.87 s. The price is that such a cut's size cannot be checked.

## Restoring through every replica

The replica that gets a step sends it to eight others. These runs had nine replicas and their relays on four cores, with links of 100 Mbit/s. The last column counts from the command to the first write.

| steps | state | times its time on one link |
| --- | --- | --- |
| one at a time, through one replica | 34 MB | 8.5 |
| of 1.25 MiB, up to two through each | 228 MB | 2.9 |
| of 256 KiB, up to four through each | 135 MB | 1.6, of which the steps took about 1.15 |
| the same | 339 MB | 1.8, beside a test on the same cores; and 2.2 |

We did not find out why the larger state is slower. The cores are the first suspect: in simulated time, with only the links, the same code takes 0.93.

## What a cut costs the group

The target of 10% on the p99 is missed: 51 to 53 ms became 57, 60, 70 and 82. A fifth run, which shared its cores with a test, gave 92.
During a sixth, other programs took the cores: the p99 was 101 ms with no mirror, and with one over 1% failed and the lag reached 3.9 s. We cannot say how much of that was the mirror's. All processes shared four cores, so that includes the mirror's own work.
What stands in the way is that a piece is one read, which runs twice while the replica's log waits. These are medians of nine, on 300,000 keys of 256 bytes:

| a piece with | ms |
| --- | --- |
| nothing | 0.02 |
| 3,500 changed keys | 23 |
| 1 MiB of a base | 5 |
| no change, among 20,000 leases | 3.4 |
| the same, and 20,000 producers | 7.4 |
| 200,000 leases and 20,000 producers | 49 |

Smaller pieces would shorten the waits, but a piece of fixed size may never catch up with a busy group. Sums of leases that the state keeps would spare the scans, and change the format. Neither was built.

## Overload

The mirror has no priority, since anybody who may read all keys could claim it. It has one call in flight, and repeats a refused one after 50 ms or more. When three replicas were offered
90,000 ops/s and served 46,000, its lag was 0.36 s, and at most 1.3, in one run.

## Revert

`revert` compares two cuts, or a cut and the present, and guards each write by the key's revision. It keeps the rule of `restore --prefix` for counters, since a producer's record does not name its keys.

## What it does not check

No sum covers the values of all keys at a cut. A replica that gave a wrong piece in both of its runs of the read would go unnoticed unless the sizes differed, as with any read.
A note in a lock's queue takes no revision, so a cut has it only from the key's next change or the next base. A repair drops such notes too.

Damage to a part of a base also costs the cuts after it, though they could have done with the base before. Separate files would mend that, for a second chain and a second kind of gap.
