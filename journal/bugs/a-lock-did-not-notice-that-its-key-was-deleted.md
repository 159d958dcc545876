# A lock did not notice that its key was deleted

2027-01-06

**How it showed.** An independent tester of the clients deleted the key of a lock that `keelhaul lock` held. Its command worked on beside the next holder's, and exited 0.

**Cause.** The holder looked for its key only in a new epoch. Its lease stayed sound.

**Fix.** It looks after every renewal. Within an epoch the renewal does not wait for that read, so a refused read costs no lock. Until the next renewal two can still be at work, as after
a revocation, so fence by the token.

**Test.** `TestALockEndsIfItsKeyIsDeleted`.

**Cost.** One small read with each renewal, for holders and waiters.
