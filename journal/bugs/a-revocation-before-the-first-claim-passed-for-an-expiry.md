# A revocation before the first claim passed for an expiry

2027-01-10

**How it showed.** [A reviewer](../results/2027-01-10-a-review-of-the-changed-tests.md) revoked a large lease just after a repair, and just after a restore into a new group.
The audit trail said that its later keys had expired, and named nobody. The same held just after an upgrade.

**Cause.** An ending [keeps its cause](the-trail-takes-a-large-revocation-for-an-expiry.md) only once the state knows that the log is of format 7, and only a claim said so.
A repair clears that flag, and a new group claims nothing until it has a lease.

**Fix.** Each ballot's first entry names the format, by a flag that earlier entries lack. An upgrade, a repair and a founding each begin a ballot, so no request comes before it.
To mark only an epoch's entry would have missed an upgrade, which opens no epoch. To mark the revocation would have left the rules of format 5 waiting for a claim.

**Test.** `TestTheTrailNamesWhoeverRevokesALargeLeaseBeforeAnyClaim` in `internal/replica`, and the mutant `fm1`. `TestTheTrailNamesWhoeverRevokesALargeLeaseInAStateThatHasHadNoClaim` in `internal/kv` has the reviewer's two cases.

**Cost.** One more flag in an entry of format 7. Logs without it replay as they did.
