# A holder that called Lock again after a blackout lost its lock

2027-01-08

**How it showed.** An independent tester held a lock through a blackout, with nothing corrupted, and queued a rival. When the holder called Lock or Campaign again, the rival won, and the holder's call blocked with no error.

**Cause.** A call deletes its lease's key if that is from before an epoch that may have lost writes, so that fencing tokens keep rising. Once every blackout opened such an epoch, that met holders who had lost nothing.

**Fix.** A key that only roll calls have made stale stays if its lease may hold the lock. For Lock and Campaign that is the key which led its queue at the last roll call, or any if that revision is compacted.
For clientv3's recipes it is any key, since they decide on the client that they have won.

**Test.** `TestHolderThatCallsAgainAfterABlackoutKeepsItsPlace`, `TestStockMutexThatLocksAgainAfterABlackoutKeepsItsKey`, `TestWaiterFromBeforeABlackoutGetsANewToken`.

**Cost.** If a majority did go back to old disks, such a key can win with a token below a forgotten holder's. The epoch announces that. After a restore or a reset a holder that calls again still gives its lock up.

**Since then.** Overturned: after any such epoch the key is [created anew](../clients/a-stale-key-is-created-anew.md), and a holder keeps its lock.
