# Renewals filled the list of revocations

2027-01-07

**How it showed.** An independent tester of the operator's tools renewed the certificates of a fleet with UUIDs for names. After the 17,771st, no client and no replica could be revoked, and a thief went on writing.
The commands said that the list was full.

**Cause.** The list is at most 1 MiB, each `revoke --old` adds 23 bytes and the name, and no line is ever removed.

**Fix.** `revoke --old` of a further client is refused once only 32 KiB are left. That is room to revoke the replicas, and over 400 clients outright. A list that is full already stays so.

**Test.** `TestRenewalsLeaveRoomToRevokeAThief`.

**Cost.** Renewals are refused about 550 names sooner.

**Still open.** Such a fleet does not fit: `TestKnownBugTheListOfRevocationsCannotHoldAFleetWithLongNames`. Earlier replicas would take a longer list for forged, and one write holds only 1.5 MiB.

**Since then.** [A later design](../security/a-directory-records-only-what-the-group-has-stored.md) mends that test's case.
