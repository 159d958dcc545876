# Stale keys had three rules, and each broke a promise

2027-01-09

**How it showed.** As expected failures, and in the review of [an earlier fix](../clients/a-stale-key-is-created-anew.md). After a roll call, a key ahead of others won with its old token, and clientv3's election neither waited nor got a new one.
After a reset, a holder that called again was refused even for a rival that had come later, and a transaction that reported only a read created its key anew.

**Cause.** Three things were lacking. A new token meant the last place. Nothing told a waiter from a holder whose win was lost. And an election's transaction looks like a service's registration.

**Fix.** Roll calls and resets have one rule: a stale key wins only if no other can hold the lock.

- The only stale key of a queue can take the epoch's own index as its token. That is above all lost tokens, and below every key that has come since.
- If there are others, it is created anew in its place, which wakes the next waiter. Those of Lock, Campaign, the HTTP API and the Go client then go to the back, one after another.
  One of clientv3's cannot, but it reads again, and the group notes that. If the next in line has waited throughout, the lock never passed on, and the holder keeps its token.
- Only [a key that stays silent](../impossible/know-who-held-a-lock-in-lost-writes.md) gets the holder refused.
- That read also marks an election, and waits out the grace. A transaction whose key has no such note is left alone. One that creates its key anew says so.

The Go client's fence now fails once its lock has ended, since a restore can bring the key back.

**Test.** `TestHolderThatCallsAgainAfterALossKeepsItsPlace` is back for both kinds of epoch, and now demands the higher token too. So is `TestStockMutexThatLocksAgainAfterALossKeepsItsKeyWhileOthersWait`, with a waiter that really waits.
`internal/frontend/etcdapi/locks_stale_test.go` has the rest, and the client has `TestAReleasedLockFailsItsFenceAfterARestore`.

**Cost.** Format 5. clientv3's election, and its mutex if it has to wait, make one more write, which takes no revision. A holder that calls again can now be refused after a harmless blackout too.
