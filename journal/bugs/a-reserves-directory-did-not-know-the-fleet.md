# A reserve's directory did not know the fleet

2027-01-10

**How it showed.** A tester who followed the manual through a takeover found three faults in what came after it. `cert list --dir south` lacked every device that was issued since the reserve was made, and showed a revoked one as good.
`cert renew r3 --host n3` dropped the name that an earlier renewal had added, which its clients would have found out at the takeover. And `epochs` said "restored a backup of X, in place of X", which reads as no loss.

**Cause.** `init --reserve-for` copied the records once. `--host` replaced the names. `epochs` had no wording for a site that cannot know how far the last one got.

**Fix.** `retire` has both directories and is a step of every takeover, so it now merges the records, and has the directory learn the reserve's list.
We first had `cert list` ask the group each time. But a stale copy then calls a name revoked when only an earlier certificate of it is, which `TestAFailedRevocationIsNotDroppedForAnEarlierOne` forbids.
A renewal keeps every host unless `--forget-host` names it, for a gateway too. `epochs` says that writes after X may be lost.

**Test.** `TestTheReservesDirectoryKnowsTheFleetAfterATakeover`, `TestRenewalKeepsEachHostThatIsNotForgotten`.
