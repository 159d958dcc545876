# A reset ignored the savepoint

2027-01-09

**How it showed.** An independent tester of the core made 20,480 small writes to a state of 100 MB, cut the power, and zeroed one sector of the only log that was left.
That replica's savepoint held 17,792 of the writes, and the new epoch had none. With the whole log lost, nothing was set aside either.

**Cause.** A savepoint was only a hint for a start whose log led to it. The first load deleted its map, and the cleaner then took its chunks.

**Fix.** If the anchor and the log do not lead to the savepoint, the replica writes the tree's nodes from the map, which makes it a checkpoint. That is kept like any checkpoint without a log,
and so is set aside if a lossy epoch passes it over. If it is whole, a reset goes on from it and from the log beyond it. So it does from a sealed checkpoint that no entry has yet named as a base.

**Test.** `TestAResetGoesOnFromASavepointBeyondAHoleInTheLog` and `TestALateReplicaSetsAsideASavepointWhoseLogIsLost`. The tester's case now keeps all 20,480 writes, or 17,792 with no log.
