# A failed revocation was dropped for a weaker one

2027-01-06

**How it showed.** An independent tester of [an earlier fix](revoked-was-false-after-a-failed-revocation.md) had `cert revoke` fail in an outage, while the group got a `revoke --old` of that client.
The failed revocation was dropped, and the stolen certificate, which `--old` spares, stayed good.

**Cause.** That fix took any new revocation of the name for the same job.

**Fix.** One is dropped only if the group's withdraws every certificate of this directory that it would have withdrawn. An outright one is dropped only for another outright one.

The tester also followed that fix's advice to revoke again after the group had lost its list, and so withdrew a live certificate. The advice now has `--old` if the name has a good one.

**Test.** `TestAFailedRevocationIsDroppedOnlyForOneThatDoesItsJob`.
