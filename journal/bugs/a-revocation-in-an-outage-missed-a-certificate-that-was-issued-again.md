# A revocation in an outage missed a certificate that was issued again

2027-01-06

**How it showed.** An independent tester of the operator's tools revoked a client and issued it again. Later the tester revoked it from an older copy of the
group's directory, while the group was paused for 11 s. The command said "Revoked", and the client went on writing.

**Cause.** Only the group's list could tell that copy in which era the certificate was. The command went on without it, ended an era that had ended long ago,
and then found that the group's list covered its own.

**Fix.** For a client, the command says "Revoked" only of a list that it signed after reading the group's, and so starts again if the group answers late.
A list that is signed without the group covers the next 256 eras too, for an operator who copies it to the replicas. That misses only an earlier
revocation that was itself signed without the group. For a replica, which must be revocable in doubt, the command says when to run it again.

**Test.** `TestRevocationFromAnOlderCopyInAnOutageCoversACertificateThatWasIssuedAgain`.
