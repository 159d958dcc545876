# A failed revocation was dropped for a weaker one

2027-01-06

**How it showed.** At first [an earlier fix](revoked-was-false-after-a-failed-revocation.md) dropped a failed revocation once the group had another of that client. One independent tester had it dropped for a `revoke --old`,
which spared the stolen certificate. When that was mended, a second had it dropped for a revocation from before the theft. Both times the thief went on writing.

**Cause.** Lists have no order in time, so nothing says that another copy's revocation did the same job.

**Fix.** A failed revocation is never dropped. So it can again take effect late, on newer certificates, which is among the known issues.

The testers also followed the advice to revoke a name again after the group had lost its list, and so withdrew a live certificate. The advice is now to revoke a spare name.

**Test.** `TestAFailedRevocationIsNotDroppedForAnEarlierOne` and `TestAFailedRevocationStaysMarkedUntilTheGroupHasIt`.
