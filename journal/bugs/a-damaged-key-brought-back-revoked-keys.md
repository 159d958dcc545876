# A damaged key brought back revoked keys

2027-01-06

**How it showed.** An independent tester gave a replica keys from a copy of the directory whose clock was ahead, replaced and revoked them while the replica
was down, and damaged the new `peer.key`. The replica fell back on the revoked keys and stayed cut off, though a good spare lay beside the file.

**Cause.** The two spare copies were ranked by generation. Since [revocations depend on no clock](a-revocation-missed-a-certificate-from-a-clock-that-was-ahead.md),
the higher generation can be the revoked one.

**Fix.** Keys that the list in either spare revokes lose to keys that neither revokes. Otherwise the generation decides, as before.

**Test.** `TestDamageDoesNotBringBackRevokedKeysOfAHigherGeneration`.
