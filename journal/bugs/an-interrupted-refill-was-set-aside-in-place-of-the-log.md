# An interrupted refill was set aside in place of the log

2027-01-07

**How it showed.** An independent tester of [the last fix](leftovers-of-an-earlier-epoch-were-set-aside.md) had a replica miss a lossy epoch that kept all its writes, and interrupted its refill. A second
lossy epoch then lost those writes. `keelhaul export` had 297 of the 300 keys, and `--requests` had none.

**Cause.** That fix took the chain for leftovers whenever the disk had records of a later lineage. But these had only been fetched ahead, and their checkpoint only in part. The chain was the replica's true history.

**Fix.** A chain that follows a checkpoint is always set aside on that checkpoint. One that follows the empty state may be leftovers, and the disk cannot tell, so the replica sets both histories aside.
A first version believed the mark. An independent tester of it still lost the log if that had a damaged record, or lay beside the new epoch's mark because its volume was mounted late.
Such a mark also let an entry in before the chain was built. Now the log must have that entry's lineage too, or be empty.
A second version set both aside in an old group too. That tester showed that the half-fetched checkpoint then pushed the true one out, if the state was over 256 MiB.

**Test.** `TestAnInterruptedRefillCostsNoHistory` in `internal/lab/sim`, and `TestAChainOnACheckpointKeepsIt`. `TestAMarkBesideAnotherLineagesLogDoesNotLetAnEntryInEarly` has the entry that came before the chain.

**Cost.** A replica may list two histories for one loss, so `export` needs `--history`. Both count against the limit of four and of 256 MiB, so an earlier one may be pushed out sooner.
The tester compared 95 combinations of faults on copies of the same disks, and none exported less than before.
