# One client with limited rights could harm all others

2027-01-06

**How it showed.** A review of hostile input used a certificate for one prefix to stall all writes, pass the bound on memory, restart every worker with
watches, use up sessions and leases, and take over another's lapsed lease.

**Cause.** Limits were for a request, or for all clients together. None was for a name.

**Fix.** A name has [a share of each pool](../security/a-limited-name-holds-no-more-than-is-free.md), [a budget of work](../security/a-limited-name-repays-its-work-by-a-replicated-clock.md)
and [one for watches](../security/a-client-over-its-budget-watches-from-history.md), and may not choose a lease's ID.

**Test.** `TestLimitedClientHasABudgetOfWork`, `TestRewritesAndDeletionOfLargeValues`, `TestOneClientsWatchesHoldUpNobodyElse`,
`TestReaderCannotEvictOthersSessions` and `TestLimitedClientCannotTakeOverALease`.

**Cost.** Controllers that share one limited certificate share one budget.
