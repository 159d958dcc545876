# The replica that never saved again

## How we knew

We wanted to see memory at its worst: 2 GB, and 25,000 puts a second spread evenly over all keys, on nine 4-core virtual
machines, with three faults on four replicas. No answer was wrong. But four replicas, two of them never hit, had stopped
finishing checkpoints. Their logs grew by 8 MB a second, and three passed the bound on memory (4,649 MiB, against 4,352).
One filled its 8 GiB disk, and was still `repairing` after the load had ended.

## Two causes

**Late once, late for ever.** Under such writes checkpoints come back to back, as soon as a majority has the last. A new
save replaces the one in hand. A replica that missed one has more to write for the next, so it misses that too.

We could have let it finish its own and skip the next. That needs a new way to move the anchor, in the part of the core that is
hardest to get right. Instead the leader waits for any replica that is still saving, until four checkpoints' worth of log
has gathered. One wait is enough to bring it level. A disk too slow for that still falls behind.

**Cleaning needed room.** A file's live pieces are copied before it is deleted. Saves that were given up had left files
with a few live pieces each, and no room to copy them. On a full disk the pieces now wait in memory while their file is
deleted, but only if no whole checkpoint needs them. `TestDiskFullOfItsOwnGarbageIsCleaned` failed before. The simulator's states
are too small to show the first cause, so only real runs test that.

## Afterwards

In the same run on new machines nobody stayed behind, and the largest disk held 6.8 GB. Two misses remain. The four that
were wiped took 28, 30, 35 and 98 s. The last was on a machine that lost 28% of its time to its host, and it reached 4,914 MiB:
0.9 GB more while it replayed, and 1 GB more when it saved before it had caught up.

We guessed that the first part came from the scrubber, which packs memory at each tick, since a replay misses most ticks. Making
up for them did not slow the growth of a slowed replica on one machine, and it slowed its replay, so we did not keep it.
