# No replica can know who held a lock in the writes that were lost

2027-01-09

**Problem.** After a majority of disks goes back in time, a lock can have two holders. To rule that out, a holder can be refused after a harmless blackout.

**How we knew.** Take two runs that are the same until some moment, and then lose power. In the first nothing else has happened. In the second the lock has passed to B, and the disks go back to that moment.
All replicas boot with the same bytes. A stock client that holds a lock sends only renewals, which name no key, and so does one that is idle. So both runs bring the same requests too.

| B | somebody asks for the lock | the first run | the second |
| --- | --- | --- | --- |
| was granted a long lease after that moment | for the first time | It must win. | It must wait for B's TTL, which can be 285 years. |
| had a lease, and no key | for the first time | It must win. | It must wait for as long as B renews. |
| had a key behind A's, and is silent | A, again | A must keep the lock. | A must not win. |
| had a key behind A's, and calls again | A, again | A must keep the lock. | B must keep it. |

**Options.** Waiting has no bound in the first three rows, so it would stop locks for good after every blackout.

1. *Refuse locks to long leases, and wait out the cap.* That mends the first row. But etcd takes any TTL, an import keeps its locks, and the wait is promised to be one TTL.
2. *End every lease at such an epoch.* That mends the second and third. But a roll call and a restore promise to keep leases, and confirmed keys would go with them.
3. *Remember the TTLs that a lock has had.* B may be its first user.
4. *Have a restore keep B's key, or end B's lease.* A restore does know B. But it promises exactly the backup's keys and leases. A hidden key would never go, since a Resign of a missing key deletes nothing.

**Choice.** No fix keeps the other promises, so the first two rows stay open. A restore [waits out B's TTL](../bugs/a-restore-forgot-a-holders-longer-ttl.md), and [refuses B's renewals](../bugs/a-restore-did-not-tell-a-stock-holder.md). In the third row A is refused, which is safe.
In the fourth A wins, and B's call is not answered. That is safe unless B works on without the answer. To fail B's call would fail every waiter's, since all call again after a blackout.

**Wrong guesses.** That a holder cannot both keep its place and get a higher token, and that waiters cannot be told from holders. [Both can be done](../bugs/stale-keys-had-three-rules.md).

**Since then.** [No call wins by a stale key](../clients/no-call-wins-by-a-stale-key.md). In the last two rows every caller is now refused once, so they give no second holder.
Three cases are left by that rule:

- A silent stale key may be a holder's, or one whose Unlock was lost. To delete it gives two holders in the first run, so it blocks the lock in the second.
- For the same reason observers name it, [if it had won](../bugs/a-key-that-came-back-was-named-for-good.md). If they named no stale key, the leader of a harmless blackout would go unnamed until it resigned.
- A holder's call after a lost refusal is the same as a waiter's after one that arrived, [unless a ping tells them apart](../bugs/a-holder-missed-its-refusal.md). To refuse every call would stop clientv3's Campaign for good, since it keeps both its key and its lease on an error.

**A second attempt on the first row.** [The patch](../unfinished/remember-the-longest-ttl-of-a-lock.patch) has the state remember the longest TTL that has won each lock. That satisfies the expected failure, but only because its test forgets nothing: real old disks lose that row with the holder, if it was the first with such a TTL.
The row would have to be in the landmark, which old data disks do not take back, and be there before the win is answered. That adds a wait for a second store to a lock, and still fails for a machine that goes back whole. It was not built.
Either way a blackout cannot be told from old disks. So one past hold with a TTL of an hour would stop its lock for an hour after a power cut, where one TTL is promised and tested. That harm follows an ordinary fault, and the one that it prevents needs a majority of old disks and users who disagree on their TTL.

The expected failures are `TestKnownBugALockDoesNotWaitOutTheLongerTTLOfAForgottenHolder`, `TestKnownBugAStockHolderWhoseLeaseOutlivesItsKeyIsNotTold`,
`TestKnownBugAKeyThatCameBackBlocksItsLockWhileItsLeaseLasts`, `TestKnownBugAHolderWhoseReleaseWasLostIsNamed` and `TestKnownBugAHolderThatMissesItsRefusalLosesTheLockUnawares`.
