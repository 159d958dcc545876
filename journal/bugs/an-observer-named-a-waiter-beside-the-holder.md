# A stock observer named a waiter beside the holder

2027-01-10

**How it showed.** A tester of the clients restored a backup over a holder that was cut off, and sure of its lock for 26 s more. A candidate in Python or Go rightly waited, but `etcdctl elect --listen` named it at once.

**Cause.** When a queue is empty, clientv3's `Observe` watches it, and takes the first put for the leader's. It asks no replica. Stock candidates waited before they put their keys, but a client that polls, and Go's, put first.
Go's key also had no note, so the read behind clientv3's `Leader` took it for a plain key.

**Fix.** No client puts a key in an empty queue before its wait is over. It may still join behind another key, by one more comparison in its transaction, since an observer that has seen that key reads again. Go's key bears a note.

**Test.** `TestAClientThatPollsPutsNoKeyInAnEmptyQueueDuringTheGrace` and `TestALockIsNamedJustWhileItIsHeldAfterALoss`.

**Cost.** Those who find the queue empty during the wait have no place in it, and so no order, as stock clients never had. That brings back part of [an earlier bug](a-polling-lock-call-kept-no-place-after-a-blackout.md), which is the lesser:
it delays a waiter, and this one shows two leaders. Each call of a client that polls also reads the epochs first, and after a loss its lease's TTL. Only one at the head of its queue did that before.

## Ways to keep the order too

- *A key outside the queue.* A client may have no right to it, and the key of `a/b` would lie in the queue of `a`.
- *Holding back the put's event.* A watch must show every change, so a candidate that withdrew would still be named.
- *Holding back an observer's read of an empty queue.* An observer may have been watching since before the epoch.
- *A place that is no key,* kept by the state machine. This would work. It needs a table, with its expiry, repair and backup, and every way of joining would have to ask it. It belongs with deciding locks in one operation, and was not built.
