# A replica deleted last copies unasked

2027-01-09

**How it showed.** The manual admitted it. An independent tester of the promises ran five lossy epochs on nine processes: the fifth history deleted the first, which was
the last copy of a confirmed write. A reader of the journal listed four more ways.

**Cause.** Bounds on the disk were put before the data.

1. A replica kept four histories, and only 256 MiB of them beside the largest.
2. Two copies of a history that lacked different records, but equally many, had one name, so the second was dropped.
3. A late replica with a damaged disk loaded the new epoch over a state that it had only in memory.
4. A third folder of another group's data deleted one of the others.
5. Another group's data was overwritten if its `spare` was missing or damaged.

**Fix.** No history and no foreign folder is ever deleted. The checkpoint store has pins for only so many checkpoints, so with over eight histories it preserves every file that it is opened with.
A history's name has a digest of its records. Before a superseded state is replaced, the replica checks that some history leads to it, and otherwise saves it as a history of its own.
Another group's log and checkpoints are known by their frames, which garbage does not have.

What is left: a process that ends before it has saved its state loses that. And chunks under a destroyed node of a checkpoint are kept only if memory has them, since nothing else can prove them.

**Test.** `TestNoHistoryIsDeletedUnasked`, `TestCopiesOfAHistoryThatLackDifferentRecordsAreBothKept`, `TestAWriteThatALateReplicaHasOnlyInMemoryIsSetAside`,
`TestOnlyOtherGroupsAreSetAsideAndNoneIsDeleted` and `TestAnotherGroupsDataIsKnownWithoutItsSpare`.

**Cost.** Histories can fill a disk, and that replica then stays out until an operator deletes some. Beyond eight, each restart can take another copy of the state.
A late replica reads its history once more before it loads, and may first have to save its whole state. Earlier programs do not see the new names.
