# A key that an epoch brought back gave a lock two holders

2027-01-09

**How it showed.** An independent tester of the clients took a backup while A held a lock and `keelhaul lock` waited. A unlocked, the command began, and the backup was restored.
A called Lock again and got it, with the lower token, while the command ran on untold. A blackout on old disks did the same.

**Cause.** A holder of ours checked only that its own key existed. And the replica let [a stale key at the head](../clients/a-stale-key-is-created-anew.md) win with its old token if others were behind it.

**Fix.** To hold a lock is to be first in its queue. `Lock.Held`, the check after each renewal and the HTTP API's fence, which Python and C use, all compare the whole queue now.
So the holder stops within the grace, and frees its key.

A stock holder asks nothing. So after a restore or a reset that lost writes, a call whose key is stale, first and not last fails with `FailedPrecondition`, and its key stays. If its lease is the holder it still is,
and if another is, nobody else has been told so. The client has now been warned, so its next call to that replica goes to the back. The HTTP API's `lock` goes there at once, since its answer can say that.

**Test.** `TestALockEndsIfARestoreBringsBackAnEarlierHolder`, `TestFenceHoldsOnlyForTheFirstKeyOfItsQueue`, `TestKeyThatAResetLeftAheadOfOthersWinsNothing`, `TestKeyThatAResetLeftAheadOfOthersGoesToTheBack`.

**Cost.** A fence reads every key of the queue. A stock client can be refused once by each replica.

**Wrong guess.** At first every such call was refused. A second tester's workers, which only tried again, then blocked their lock for good: `TestKeyThatWasRefusedAfterAResetGoesToTheBackAtItsNextCall`.

**Still open.** After a roll call such a key still wins: `TestKnownBugAKeyThatABlackoutLeftAheadOfOthersKeepsItsToken`. That is wrong only if a majority of disks was old, which no replica can tell. These were weighed, and not built:

- *Refuse there too.* A blackout breaks the call of nearly every waiter, and the one that has just come to the head calls again, as the manual says. Honest blackouts would fail such calls, and a holder that repeated its call would lose its lock.
- *Move it to the back.* That [took the lock from holders at work](a-holder-that-called-again-after-a-blackout-lost-its-lock.md), with nothing corrupted.
- *Create the whole queue anew, in order.* clientv3's waiters remember their revisions, and take the deletion of the keys below for their turn.
