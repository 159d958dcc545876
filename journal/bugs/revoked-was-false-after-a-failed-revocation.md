# "Revoked" was false after a failed revocation

2027-01-06

**How it showed.** An independent tester of the operator's tools had `cert revoke` fail in an outage, and issued the name again in that copy of the directory.
Another copy then said "Revoked", and the client went on writing. The same held for `--old` in both copies. And if the other copy did the job first and issued the name again,
any later `revoke` in the first copy withdrew the new certificate.

**Cause.** A signed list [begins an era](a-revocation-missed-a-certificate-that-followed-a-failed-one.md) in its own directory, even if the group never gets it. Nothing
recorded that it had not. So certificates were issued in an era that no other copy knew, and the list went to the group with the next revocation of any name.

**Fix.** A client's revocation is marked in `authority/unsent/` until the group is seen to have it. `issue` and `renew` refuse a name that is marked, or whose revocation the
group's list lacks.

A replica still gets new keys at any time, since the group may need it in order to serve. Its `spare` holds the list, and on three real processes the group had the list
once those keys were in use.

**Test.** `TestRevocationCoversACertificateThatFollowedAFailedOne`.
Two earlier tests issued a certificate after a failed revocation, and now do that without the command.

**Cost.** After a failed revocation, that client gets no new certificate from that copy until the group has served.

**Still open.** A failed revocation takes effect later: `TestKnownBugAFailedRevocationTakesEffectLaterOnNewerCertificates`. Lists have no order in
time, so nothing tells keys that were made after it from those that it was meant for. To drop it [let a thief back in](a-failed-revocation-was-dropped-for-a-weaker-one.md), which is worse.

**Since then.** [A later design](../security/a-directory-records-only-what-the-group-has-stored.md) mends that test's case.
