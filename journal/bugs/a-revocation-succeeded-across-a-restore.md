# A revocation succeeded in an epoch in which its lease lived

2027-01-06

**How it showed.** An independent tester of the clients restored a backup while a large lease was being revoked. In 4 runs of 8 the revocation succeeded,
with a stamp of the new epoch, in which the lease had its whole TTL.

**Cause.** [The repeats of such a revocation](a-revocation-failed-and-took-effect.md) take a live lease for a later one with the same id, and succeed.

**Fix.** A repeat that is answered in another epoch than the first step gives an unknown outcome, or in etcd's API a timeout.

**Test.** `TestARevocationThatANewEpochOvertakesHasAnUnknownOutcome` and `TestRevocationThatANewEpochOvertakesTimesOut`.
