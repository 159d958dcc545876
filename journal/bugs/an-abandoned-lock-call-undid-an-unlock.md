# An abandoned call of Lock undid its client's Unlock

2027-01-06

**How it showed.** An independent tester of the fixes to locks let a retried call's connection die in silence. The client unlocked elsewhere. The
old call later put its key back and won, so nobody could get the lock while that lease lived.

**Cause.** Those fixes let a retry join again when its key was gone, in case an earlier call had taken it out. It could not tell that from an Unlock.

**Fix.** Such a call fails with `request timed out`, and a client that still listens calls again.

**Test.** `TestAbandonedCallDoesNotUndoAnUnlock`.
