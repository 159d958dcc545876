# Tokens of etcd's locks fell after a restore

2027-01-06

**How it showed.** In the check of the promises, A held a lock during a backup, and B held it next. After the restore A
asked again with its old lease, and got it at once. The keys' create revisions were 2, 4 and 2.

**Cause.** The restore brought A's key back, and Lock took it up. Any epoch that loses writes can do the same, also to a
key that was still waiting.

**Fix.** A call that is about to win with a key which it did not create in the present epoch reads the records of the
epochs. If one that lost writes is later than the key, the call deletes the key and queues again. clientv3's own mutex
chooses its key on the client, and was [mended later](the-stock-mutex-took-up-a-stale-key.md).

**Test.** `TestTokenFromBeforeALossyEpochIsNotGivenAgain`.

**Cost.** One more read for a call that takes up an existing key. After a lossy epoch, a holder that asks again goes to
the back of the queue.

**Since then.** Overturned: after any such epoch the key is [created anew](../clients/a-stale-key-is-created-anew.md), and a holder keeps its lock.
