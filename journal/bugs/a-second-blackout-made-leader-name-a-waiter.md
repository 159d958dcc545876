# A blackout during a lock's wait made `leader` name a waiter

2027-01-10

**How it showed.** A tester of [the fixes to locks](leader-and-the-go-client-disagreed-on-who-held-a-lock.md) let a Python waiter reach the head of its queue during the wait after a restore, and then cut the power.
`leader` named it 5 s into a forgotten holder's 60: until its next poll, or for as long as it was paused. A reviewer had read of this case before.

**Cause.** The key that is first when an epoch opens passes for the leader's, so that a harmless blackout does not hide a holder. Only Go's keys said whether they were still waiting.

**Fix.** The same rule now holds for every client. A key that joins behind another during the wait, or goes to the back of its queue, bears the note that it waits. The call that finds the wait over replaces that note before it answers.

**Test.** `TestAWaiterAtTheHeadIsNotNamedAfterASecondBlackoutButAHolderIs`.

**Cost.** Such a key costs one more write and one more read, once. After a loss, a transaction of clientv3's that finds its own key also reads that key's note.

**Since then.** The next tester found two more ways, for keys from before the first blackout. A refusal counted only if it was of the last loss, and a key that moved up between two losses passed for the leader with which the second opened.
Now a refusal after any loss counts, and a key stays named only if it was first at every loss since it joined, as far as history shows: `TestAKeyThatMovedUpBetweenTwoBlackoutsIsNotNamed`.
A key that says that it waits is not named after the wait either. So if an epoch loses just the write that replaced that note, its holder goes unnamed.
