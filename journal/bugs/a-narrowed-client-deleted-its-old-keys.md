# A narrowed client could delete its old keys

2027-01-06

**How it showed.** An independent tester of the clients narrowed a certificate from some prefixes to others, and another to reading only. Each then
revoked its old lease, and so deleted keys that it could no longer write.

**Cause.** Rights are judged by the keys that a request names, and a revocation names none. [The first fix](a-narrowed-client-deleted-others-keys.md)
covered only a lease that was granted with all rights.

**Fix.** A limited client's revocation carries the prefixes that it may write, under a checksum. The state machine denies it if the lease has any other
key. That replaces the first fix. The lease can still run out, as it would if its holder had died.

**Test.** `TestRevokingALeaseTakesTheRightToWriteItsKeys` and `TestDamagedPrefixesRevokeNothing`.

**Cost.** Such a revocation takes its prefixes and about 20 bytes more of log, which changes both formats.
