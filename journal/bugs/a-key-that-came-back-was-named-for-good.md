# A key that came back was named as the leader

2027-01-10

**How it showed.** As an expected failure, which a reviewer of the known issues found to be wider than its argument. After old disks or a restore, a waiter's key came back and moved up to the head. Once the grace was over, Leader and Observe named it, though no call could win by it and the true leader's key was behind it.

**Cause.** Nothing recorded who had won. The judge looked in history for the first key when the epoch opened, and only during the grace.

**Fix.** [The state machine notes each win](../clients/decide-locks-in-the-state-machine.md). A key from before a loss is named only with that note.

**Test.** `TestAKeyThatCameBackAndMovedUpIsNeverNamed`, for each way into a queue, with and without history.

**Cost.** If the lost writes had that key's win, its client leads unnamed until it resigns.

**What is left.** A key that had won, and whose release old disks lost, is named. [A restore can know better](an-ended-hold-passed-its-fence-after-a-restore.md). [It looks like the holder of a harmless blackout](../impossible/know-who-held-a-lock-in-lost-writes.md). `TestKnownBugAHolderWhoseReleaseWasLostIsNamed` shows it.
