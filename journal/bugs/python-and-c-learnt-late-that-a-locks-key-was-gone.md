# Python and C learnt late that a lock's key was gone

2027-01-10

**How it showed.** A reviewer of the known issues noted that only the Go client watches a lock's key. If an operator broke a lock, a holder in Python or C worked on beside the next until its next renewal, a third of its TTL.

**Cause.** In those clients a watch takes a connection, so they had none.

**Fix.** A lock that has been held for 0.25 s watches its key, and is lost once that is gone. A watch that fails changes nothing, since the renewal still checks.

**Test.** `TestAHolderNeedsNoRenewalToLearnThatItsKeyIsGone`, in each language, with a TTL of 10 minutes.

**Cost.** A connection and its heartbeats for each held lock, and in Python a thread. Only 16 locks are watched, so that a program with hundreds keeps descriptors for its renewals.

**What is left.** [News takes time](../impossible/tell-a-holder-at-once-that-its-key-is-gone.md), and a holder that is cut off gets none.
