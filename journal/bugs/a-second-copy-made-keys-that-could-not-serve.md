# A second copy of the directory made keys that could not serve

2027-01-09

**How it showed.** An independent tester of the operator's tools changed the members in one copy, and ran `member list` in another. There, `cert renew` and `bundle` gave out keys of a seat's former holder, so the next blackout left the group in doubt. `member add` made keys that were revoked already.

**Cause.** Only `member add` compared a seat's files with the manifest, and only `cert` learnt the group's revocations.

**Fix.** `cert renew` first learns the members, which a second tester found missing, and makes the present holder's files, `bundle` refuses a removed member's, and `member add` learns the revocations.

**Test.** `TestASecondCopyHandsOutNoKeysOfASeatsFormerHolder` and `TestASecondCopyAddsNoMemberWhoseKeysAreRevoked`.

**Cost.** None.
