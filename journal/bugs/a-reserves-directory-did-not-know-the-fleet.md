# A reserve's directory did not know the fleet

2027-01-10

A tester who followed the manual through a takeover found three faults in what came after it.

**The directory.** `cert list --dir south` lacked every device that was issued since the reserve was made, and showed a revoked one as good. `cert renew` did not know them. `init --reserve-for` had copied the records once.
`retire` has both directories and is a step of every takeover, so it now merges the records, and has the directory learn the reserve's list.
We first had `cert list` ask the group each time. But a stale copy then calls a name revoked when only an earlier certificate of it is, which `TestAFailedRevocationIsNotDroppedForAnEarlierOne` forbids.

**A host's name.** `cert renew r3 --host n3` dropped the name that an earlier renewal had added, and said nothing. Clients of that name would have found out at the takeover. A renewal now keeps every host unless `--forget-host` names it, for a gateway too.

**The epoch.** `epochs` said "restored a backup of X, in place of X", which reads as no loss. It now says that writes after X may be lost.

**Test.** `TestTheReservesDirectoryKnowsTheFleetAfterATakeover`, `TestRenewalKeepsEachHostThatIsNotForgotten`.
