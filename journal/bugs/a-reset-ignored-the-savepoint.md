# A reset ignored the savepoint

2027-01-09

**How it showed.** An independent tester of the core made 20,480 small writes to a state of 100 MB, cut the power, and zeroed one sector of the only log that was left.
That replica's savepoint held 17,792 of the writes, and the new epoch had none. With the whole log lost, nothing was set aside either.

**Cause.** A savepoint was only a hint for a start whose log led to it. The first load deleted its map, and the cleaner then took its chunks.

**Fix.** If the anchor and the log do not lead to the savepoint, the replica writes the tree's nodes from the map, which makes it a checkpoint. That is kept like any checkpoint without a log,
and so is set aside if a lossy epoch passes it over. If it is whole, a reset goes on from it and from the log beyond it. So it does from a sealed checkpoint that no entry has yet named as a base.

A first version set too much aside. A savepoint is let go if a history's log leads to it, unless only the savepoint is whole. A whole one takes the place of the checkpoint from which it came.
One from an earlier ballot than the log's end is ignored, since a power cut can bring a deleted map back.

**Test.** `TestAResetGoesOnFromASavepointBeyondAHoleInTheLog` and `TestALateReplicaSetsAsideASavepointWhoseLogIsLost`. The tester's case now keeps all 20,480 writes, or 17,792 with no log.
`TestCheckpointsAreSetAsideIfEveryLogAndMarkIsLost` now deletes the maps too, since with them the group keeps its keys.

**Cost.** A replica that starts with such a hole first writes the nodes, about 16 bytes for each chunk. The file that names checkpoints without a log may hold a label, which is part of disk format 6.
