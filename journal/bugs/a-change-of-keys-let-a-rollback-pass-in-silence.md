# A change of keys let a rollback pass in silence

2027-01-06

**How it showed.** An independent tester had a client write a key, renewed one replica's keys and revoked the old ones, and then put all disks back.
Once others had written past the client's index, it read the old value in the same epoch, with no error.

**Cause.** A fix for another bug. Every replica can make every seat's signature on a seal, so a thief with a revoked replica's secret and any client's
certificate can force epochs. That fix had replicas sign seals with their own keys once any keys were revoked, and ignored the seals that were not
signed. So the first revocation voided the proof that all clients held.

**Fix.** That fix is undone. A forced epoch is announced and a silent rollback is not, so the old bug is the lesser.
The client's first read could still [overtake its seal](a-first-call-overtook-the-proof-of-a-rollback.md), which was mended later.

**Test.** `TestASealFromBeforeAChangeOfKeysStillExposesARollback`.

**Still open.** The thief can force epochs until the client is revoked too: `TestKnownBugAStolenSecretAndAClientsCertificateForceAnEpoch`.
To sign every seal would not do. One that the revoked keys signed earlier cannot be told from a forgery, and it may be a client's only one.
A fix must tell that client alone that the group contradicts its seal, and so needs a change in the clients.
