# No holder can be told at once that another client has deleted its key

2027-01-09

**Problem.** If another client deletes a holder's key or revokes its lease, the holder works on beside the next until its next renewal.

**How we knew.** Cut the holder off, just after a renewal. In one run its key is then deleted, and in the other it is not. The holder sees the same in both, and in the second it is promised its whole TTL.
So only the group could prevent the overlap. But a deletion or a revocation is also how a holder unlocks, perhaps from another connection, and then the next must win.

**Options.** *A watch on the key* shortens the overlap while the holder is in touch, and does not end it. *Holding the next back* for the rest of the TTL would add that to every Unlock of a stock client.
*A secret that only the holder has* would tell the two apart for our own clients. But clientv3's waiters win as soon as the key is gone, so the deletion itself would have to be refused, and etcd never refuses it.

**Choice.** The Go client watches the key. In Python and C, where a watch takes a connection, the holder learns at its next renewal. Whoever breaks a lock relies on the token.

**Wrong guesses.** None.

**Since then.** [Python and C watch the key too](../bugs/python-and-c-learnt-late-that-a-locks-key-was-gone.md).

The expected failure is `TestKnownBugAHolderLearnsLateThatItsKeyWasDeleted`.
