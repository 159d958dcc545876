# Revoking old certificates missed those of another copy

2027-01-06

**How it showed.** An independent tester of the operator's tools renewed a client in one copy of the group's directory, and later ran `cert renew` and
`cert revoke --old` in another. That said "Revoked", and the certificate from the first copy went on writing.

**Cause.** Each copy counted a client's generations for itself, so both had signed generation 2.

**Fix.** A client's generation follows the clock, within an era. To revoke a client outright ends its era, and so depends on no clock.

**Test.** `TestRevokingOldCertificatesCoversThoseOfAnotherCopy`.

**Cost.** A name on the list of revocations takes about 5 bytes more. `--old` still missed a certificate from another copy [whose clock was ahead](a-revocation-missed-a-certificate-from-a-clock-that-was-ahead.md).
