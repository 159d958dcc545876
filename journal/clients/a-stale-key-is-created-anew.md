# A stale key in a lock's queue is created anew, and never just deleted

2027-01-08

**Problem.** After a restore or a lossy reset, a holder whose key had survived called Lock or Campaign again. We deleted the key, [so that tokens would rise](../bugs/tokens-of-etcds-locks-fell-after-a-restore.md).
Its rival won, and its own call blocked with no error. Roll calls had [an exception](../bugs/a-holder-that-called-again-after-a-blackout-lost-its-lock.md), which gave up the rising token instead.

**How we knew.** An independent tester found it after blackouts. It was the stated cost of that fix for other epochs.

**Options.** The caller is a holder at work, or one whose Unlock was lost. Both send the same request to the same state. The first must stay at the head, and the second
needs a higher token. But a token is the place in the queue. Only the last was built.

1. *Always keep the key.* Tokens would fall after a restore again.
2. *Refuse the call.* A client that retries would block the lock for as long as it kept its lease.
3. *Delete the waiters too.* clientv3's election does not look at its own key again, so each of them would think that it had won.
4. *Delete the key if it is alone, and join again.* A rival can come between the two, and all callers leave the grace at about the same moment.
5. *Delete it and put it in one revision,* unless it may hold the lock and others wait.

**Choice.** The fifth, for every epoch that may have lost writes. etcd refuses a transaction that deletes and puts one key, so the native put has a flag, `anew`.
The key keeps its name, so an Unlock with the earlier answer still works. Watchers see a deletion and a put.

| the stale key | outcome |
| --- | --- |
| is alone | a new token, and the lock is never free |
| may hold the lock, and others wait | the old token |
| is a waiter's | a new token, at the back |

For Lock and Campaign a key may hold the lock if it led when the epoch opened, or if that revision is compacted. For clientv3's recipes it may if it leads now.
Their waiters thus get new tokens after a roll call too.

**Wrong guesses.** That the Go client needed the same. It takes a new lease for each attempt and never takes a key up, so it deletes no holder's key.

**Cost.** In the second row the token can be below a forgotten holder's. Whatever checks tokens then refuses this holder, which is safe, where two holders that check nothing are not.
A holder that calls again must use the revision in the new answer. A salvage's replay stops at a put anew into a lost chunk.

**Since then.** [No call wins by a stale key](no-call-wins-by-a-stale-key.md), not even a holder's.
