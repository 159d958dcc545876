# The stock mutex took up a stale key

2027-01-06

**How it showed.** It was left over when [the tokens of Lock and Campaign](tokens-of-etcds-locks-fell-after-a-restore.md) were mended. A held clientv3's
mutex during a backup, and B held it next. After the restore A locked again with its old session, and its key's create revision was below B's.

**Cause.** The mutex and the election of the `concurrency` package run on the client, and take up their lease's key if it exists. A restore must
bring that key back with its revision, so the epoch can neither drop it nor renumber it.

**Fix.** Both join by a transaction that can be recognised: if the key `NAME/LEASE` does not exist, put it on that very lease, or else get it. When it
finds a key from before an epoch that lost writes, the replica deletes the key and runs the transaction again, as it does for Lock.

A call that joined before the epoch and is waiting ends with its watch. One that stalls between two of its requests until after the epoch goes on with
its old key. A later token can have been given out meanwhile only if that key had been deleted, so it is in the position of any holder that was paused beyond its lease.

**Test.** `TestStockRecipesTakeUpNoKeyFromBeforeALossyEpoch`.

**Cost.** After the first epoch, one more read when such a transaction finds its key. After a lossy epoch, a holder that locks again goes to the back of the queue.

**Since then.** Overturned: after any such epoch the key is [created anew](../clients/a-stale-key-is-created-anew.md), and a holder keeps its lock.
