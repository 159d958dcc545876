# The rule for stale keys had five regressions

2027-01-09

**How it showed.** An independent tester tried [that rule](stale-keys-had-three-rules.md) on real replicas before it was released, mostly with harmless blackouts.

**Cause.** Each had its own.

1. A holder that polls was sent to the back unwarned, and heard so only at the end of its wait. A recent put of its key was taken for a refusal.
2. A holder was refused though all its waiters waited. The next in line had to have been second at the epoch, by a history that may be compacted. And one with a longer TTL sat in its grace.
3. A waiter of clientv3's kept asking, flat out. It watches from its read's own revision, which had the deletion of the put anew.
4. After a restore, observers saw a candidate during the grace, since its transaction was no longer held up.
5. A Go waiter from after the epoch made way too, and lost its turn.

**Fix.** A replica remembers whom it has told, for polls too, and tells of a move at once. Any waiter that has waited throughout will do, and the holder takes the highest token below it. A call takes up its key before the grace.
That read waits for the next deletion, for up to 3 s. The transaction waits again, except after a roll call. The Go client looks whether its key is stale.

**Test.** `TestHolderThatWasNotToldNoDoesNotGoToTheBack`, `TestHolderThatCallsAgainAfterABlackoutKeepsItsPlaceAheadOfAnyThatWait`, `TestWaiterWithALongerTTLMakesWayDuringItsGrace`,
`TestObserversSeeNoLeaderDuringTheGraceOfAReset` and `TestAWaiterFromAfterALossMakesNoWay`.

**Cost.** That highest token can equal a lost holder's, if no revision lies between that holder's key and the waiter's. A registration under a lease's ID waits out the grace of a restore or a reset.
