# A retried Lock was told that its lease had ended

2027-01-06

**How it showed.** An independent tester of the fixes to locks paused a replica with a call of Lock on it, and called again elsewhere. The retry got
`session is expired`, with 600 s left.

**Cause.** The first call woke, saw that it was cancelled, and took the shared key out of the queue. The retry had made that key, and took its absence for the end of the lease.

**Fix.** A waiter whose key has gone looks at the lease. If that lives, it says `request timed out`, and its client calls again.

**Test.** `TestLateCallDoesNotEndTheLeaseOfItsRetry`.

**Cost.** That client goes to the back of the queue.
