# A revocation missed a certificate that followed a failed one

2027-01-06

**How it showed.** An independent tester ran `cert revoke --old` in an outage, where it failed, and later renewed the client. Another copy of the directory
then revoked the client, with the group up. It said "Revoked", and the client went on writing.

**Cause.** A signed list begins an era in its own directory, even if the group never gets it. [An earlier fix](a-revocation-in-an-outage-missed-a-certificate-that-was-issued-again.md)
had taken away the margin of later eras when the group answers.

**Fix.** An outright revocation always covers 16 more eras again. And `issue` and `renew` say so if the group lacks this directory's
revocation of that name. `--old` now says that to repeat it withdraws nothing new.

**Test.** `TestRevocationCoversACertificateThatFollowedAFailedOne` and `TestRenewalRevokesNothing`.

**Cost.** A list that is signed without the group covers 16 earlier
revocations that its copy has not heard of, and not 256.

**Left, and [mended later](revoked-was-false-after-a-failed-revocation.md).** If an outright revocation fails and the name is issued again, no other copy knows of the new era.
A wider margin does not help, since the revocation that failed would have it too.
At first `issue` and `renew` gave the group the list. A tester of that fix showed that a renewal then revoked good certificates, of other names too, so it was undone.
