# A burst took the index past its line, and a restore off it

2027-01-09

**How it showed.** It was a listed limit with no test. In a story, 180,000 writes in half a second were lost to an old disk. The next epoch opened 80,000 below the last of them.

**Cause.** An epoch that remembers nothing takes its index from a line that rises by 100,000 a second. Nothing kept a group below that line. Nor did anything keep
a backup with 16 digits out of a group whose `short_revisions` names the short line.

**Fix.** The leader orders no writes within 50,000 of the index at which the next epoch could open, and no replica answers from a state that has reached it (`nearTheLine`).
[Some cases are left](../impossible/stamps-rise-with-no-record-and-wrong-clocks.md).

**Test.** `TestIndexRisesAfterABurstThatIsFasterThanTheLine`.

**Cost.** An epoch takes about 50,000 writes in its first two seconds, and 100,000 more for each second after. Epoch 1 has trillions in hand.
An index that was far ahead stalls requests for up to 3 s, once, when the line catches up with it. Such a restore needs an edit of the configurations first, where it needed one afterwards.

**Undone.** For a while a group with `short_revisions` refused to restore longer revisions. `TestBackupFromTheFutureGoesIntoANewGroup` showed that a sound backup then no longer went into a new group, which is worse.
Each replica now [notes the long line](restored-revisions-of-16-digits-fell.md) beside its keys.
