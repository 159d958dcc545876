# A reset opened the empty state beside a whole standby

2027-01-09

**How it showed.** An independent tester of the core left a new member as a standby, and wiped the voters or gave them old disks.
They opened an epoch on the empty or the old state, though the standby was up with every write. It set those aside.

**Cause.** The voters learned of the standby's log, but asked only each other for it, and took their own refusals for everybody's.

**Fix.** While no election is in sight, a replica also asks any standby that knows of a seal beyond its own log, and does not go on until that has answered.
If no voter has a whole state, a reset gives an absent standby 10 s.

It does not wait in doubt for one. A standby may be a machine that was never installed, and `go-on` names only voters.

**Test.** `TestVotersThatHaveLostAllGoOnFromAStandby` in `internal/lab/sim`, and the mutant `mb15`.

**Cost.** Those 10 s. A standby that has the last copy, and whose data never arrives, holds the group up until it is stopped.
