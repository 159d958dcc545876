# A throttled holder was not told that its key was gone

2027-01-09

**How it showed.** An independent tester of the clients had a Go holder write more than its name's budget, and deleted its key. It still held the lock 30 s later. A holder in Python lost its lock instead, to its name's budget for reads.

**Cause.** A read follows each renewal of a lock, to check its key. It had none of a renewal's priority, and the Go client dropped its error.

**Fix.** The Go client treats that read as a renewal. If one has not passed, the next renewal counts only once its own has. The checks of a name's fences have an allowance of their own.

The Go client also watches the key of a lock that it has held for 0.25 s, for up to 256 locks. That watch judges no connection: at first it did, and a large read on a thin link took a fifth longer. That [only shortens the overlap](../impossible/tell-a-holder-at-once-that-its-key-is-gone.md).

**Test.** `TestAHolderWhoseCallsAreRefusedLearnsThatItsKeyIsGone`, `TestANameInDebtForReadsCanCheckAFewFences` and `TestAHolderNeedsNoRenewalToLearnThatItsLockWasBroken`.

**Cost.** A read and a watch for each longer hold. A Go holder loses its lock if the group refuses all its reads for about a TTL.
