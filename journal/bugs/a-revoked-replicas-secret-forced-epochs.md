# A revoked replica's secret forced epochs

2027-01-06

**How it showed.** An independent tester of hostile input forged a seal with a stolen replica's secret, and presented it with a client's certificate
that could only read. The group opened an epoch, as often as the tester liked, also after the replica had been revoked.

**Cause.** Every replica can make every seat's signature on a seal. A client's seal needed nothing else.

**Fix.** Once the list revokes any keys of a replica, each replica signs the seals that it gives to clients with its own peer key, and adds its certificate.
A seal that a client brings then counts only if the authority has signed that certificate for a replica, and has not revoked it. Clients never look into a
seal, so they need no change. Nor do the disks or the protocol between peers, where a thief is already shut out.

A new secret for seals would have been smaller on the wire. But it would be one more file to install, and nothing would be safe until every replica had it.

**Test.** `TestAStolenSecretForcesNoEpochAndTrueProofStillDoes` and `FuzzCredit`.

**Cost.** None until a replica is revoked, even with `--old`. From then on a seal is about 700 bytes longer, and costs its replica one ECDSA signature.
A seal from before the revocation cannot be told from a forgery, so it opens no epoch; its client still refuses a state that is older than what it has seen.
While a group with a revoked replica is being upgraded, the earlier program and this one ignore the seals that clients bring from the other.
