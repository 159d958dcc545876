# A transaction that reported only a read created its key anew

2027-01-09

**How it showed.** After a blackout that lost nothing, an independent tester of the clients repeated "if `services/web/LEASE` is absent, put it on that lease, or else get it". The answer said that the comparison had failed. Watchers saw a deletion and a put.

**Cause.** That is also how clientv3's election joins its queue. The replica [created the stale key anew](../clients/a-stale-key-is-created-anew.md), and then answered with a second run of the transaction. It did the same if an epoch opened just before the first run's put.

**Fix.** The answer is that of the run which wrote, and says that the put succeeded. And a roll call changes nothing for a transaction of the election's form, since it may be no election's.
The mutex's form, which also reads the front of the queue, is unmistakable. So it is treated as Lock is, and now waits out a roll call too.

At first that put also wrote its value, and a second tester lost a later value by it. So a key that is created anew keeps its value. If that is not the put's, the answer still is only a read, which has the new revision.
To leave such a key alone would give an election that campaigns with a new value its old token after a restore.

**Test.** `TestARecipesTransactionChangesNoValueAfterAReset`, `TestARecipesTransactionSaysWhetherItCreatedItsKey`, `TestARecipesTransactionThatALossOvertakesSaysThatItCreatedItsKey`, `TestStockMutexWaitsAfterABlackout`.

**Cost.** After a blackout clientv3's mutex cannot be had for one TTL, a minute by default. Its election keeps an old revision across one, which is too low if a majority of disks was old.
