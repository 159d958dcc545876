# Forwarded requests met the default quota

2027-01-06

**How it showed.** After [the first fix](a-new-group-ignored-its-quota.md), the API reviewer's script still found a new group whose first Status said 8 GiB, and not the configured 1 MiB.

**Cause.** A replica that is not ready forwards its requests, and the peer that took them did not hold them back. And a replica waited only 0.6 s for the others' votes, since a seat
that was content with the defaults cast none, and so looked like a slow one.

**Fix.** Forwarded batches are held too. In a new group a seat that sees another's vote casts its own, even for the defaults. A replica that wants other settings
holds requests until they are adopted or a majority has voted, and no longer by a timer.

**Test.** `TestForwardedBatchesWaitForANewGroupsQuota`, `TestNewGroupIsUndecidedUntilAMajorityHasVoted` and `TestNewGroupAnswersNothingBeforeItHasItsQuota`.

**Cost.** None, if all are configured alike.
