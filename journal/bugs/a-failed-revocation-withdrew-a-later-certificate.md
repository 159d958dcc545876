# A failed revocation withdrew a later certificate

2027-01-10

**How it showed.** A tester of certificates revoked a client while the group did not serve. The command failed, but a replica had taken the list. The certificate that was issued next was withdrawn when that list spread.

**Cause.** A revocation covers whole eras of a name, since another copy of the directory may have issued in them. The directory forgot a revocation that had failed, and went on issuing in those eras.

**Fix.** It keeps the lines of a failed revocation that reached a replica, in `authority/unfinished`. It issues nothing for that name until its list covers them. A second `revoke` of the name adds them, since the first may have covered more eras.
They are never sent unasked, so [a revocation that reached nobody](../security/a-directory-records-only-what-the-group-has-stored.md) still has no effect.

To issue beyond the failed revocation would need no refusal. But no other copy could then revoke that certificate.

**Test.** `TestNoCertificateIsIssuedThatAFailedRevocationWouldWithdraw`.

**Cost.** One more small file is synced for each revocation. Another copy of the directory does not know of the failure.
