# Wiped voters went on without a late standby

2027-01-09

**How it showed.** It was left over from the fix by which voters fetch from a standby. If all voters were wiped, and the standby came over 10 s late, the group served the empty state.

**Cause.** A timer stood in for the knowledge that the standby was dead.

**Fix.** If nobody present has a whole state, an absent standby puts the group in doubt, as an absent voter does. `go-on` can name it, and `give_up_after` applies.

**Test.** `TestWipedVotersWaitForAStandbyUntilItIsDeclaredDead` and `TestVotersThatHaveLostAllGoOnFromAStandby`. An independent tester found that the command
dropped standbys from its order, which the simulator could not show: `TestGoOnEndsTheWaitOfWipedVotersForAStandby`.

**Cost.** A group that loses all its data while its manifest lists a dead standby needs `go-on`.
