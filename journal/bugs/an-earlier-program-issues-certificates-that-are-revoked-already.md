# An earlier program issues certificates that are revoked already

2027-01-06

**How it showed.** An independent tester of the operator's tools upgraded a group, changed all keys with `revoke --old`, went back to the earlier program, and changed them again.
At the next upgrade each replica and controller was refused. No data was lost, and `cert renew` with the new program mended the replicas at once.

**Cause.** `--old` [withdraws a whole era](a-revocation-missed-a-certificate-from-a-clock-that-was-ahead.md) but for one certificate. The earlier program does not know that line of the list, and goes on issuing in the era.

**Fix.** None. Such a certificate cannot be told from one that a copy with a fast clock had issued before the revocation, which must be refused. To make the earlier program refuse the
directory would keep an operator who has gone back from revoking anything. [The guide](../../docs/OPERATIONS.md#upgrade) now says to keep the newer program for `cert`.

**Test.** `TestKnownBugAnEarlierProgramIssuesCertificatesThatAreRevokedAlready`.

**Since then.** No earlier program runs beside [format 3](../storage/format-2-opens-in-place.md), so the expected failure is gone.
