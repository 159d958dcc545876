# An interrupted refill was set aside in place of the log

2027-01-07

**How it showed.** An independent tester of [the last fix](leftovers-of-an-earlier-epoch-were-set-aside.md) had a replica miss a lossy epoch that kept all its writes, and interrupted its refill. A second
lossy epoch then lost those writes. `keelhaul export` had 297 of the 300 keys, and `--requests` had none.

**Cause.** That fix took the chain for leftovers whenever the disk had records of a later lineage. But these had only been fetched ahead, and their checkpoint only in part. The chain was the replica's true history.

**Fix.** A whole log whose mark names a checkpoint is never leftovers. One that follows the empty state may be, since the mark may be old, or may have been lost and made again. The disk cannot tell which,
so the replica sets both aside.

**Test.** `TestAnInterruptedRefillCostsNoHistory` in `internal/lab/sim`.

**Cost.** A replica of a young group may list a second, small history, so `export` needs `--history`.
