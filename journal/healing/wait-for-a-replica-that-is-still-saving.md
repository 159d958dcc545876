# The leader delays a checkpoint for a replica that is still saving the last

2027-01-04

**Problem.** Under writes spread over all keys, checkpoints come back to back, as soon as a majority has the last. A new
save replaces the save in progress. A replica that missed one checkpoint has more to write for the next, so it misses
that too, and never saves again.

**How we knew.** We wanted to see memory at its worst: 2 GB, and 25,000 puts a second spread evenly over all keys, on
nine 4-core virtual machines, with three faults on four replicas. No answer was wrong. But four replicas, two of them
never hit, had stopped finishing checkpoints. Their logs grew by 8 MB a second, and three passed the bound on memory
(4,649 MiB, against 4,352). One filled its 8 GiB disk, and was still `repairing` after the load had ended.

**Options.** (1) Let the replica finish its own checkpoint and skip the next. That needs a new way to move the anchor,
in the part of the protocol that is hardest to get right. (2) Have the leader wait for any replica that is still saving,
until four checkpoints' worth of log has gathered.

**Choice.** The second. One wait is enough to bring the replica level. A disk too slow for that still falls behind. In
the same run on new machines no replica stayed behind, and the largest disk held 6.8 GB.

**Wrong guesses.** We guessed that memory grew during a replay (see below) because of the scrubber, which compacts
memory at each tick, since a replay misses most ticks. Making up for the missed ticks did not slow the growth of a
slowed replica on one machine, and it slowed the replay, so we did not keep it.

## A second cause: cleaning needed free space

A file's live blobs are copied before the file is deleted. Abandoned saves had left files with a few live blobs each,
and no room to copy them. On a full disk the blobs now wait in memory while their file is deleted, but only if no
complete checkpoint needs them. `TestDiskFullOfItsOwnGarbageIsCleaned` failed before. The simulator's states are too
small to show the first cause, so only real runs test that.

## Two misses remain

The four replicas that were wiped took 28, 30, 35 and 98 s. The last was on a machine that lost 28% of its time to its
host. That replica also reached 4,914 MiB: 0.9 GB more while it replayed, and 1 GB more when it saved before it had
caught up.
