# A stale landmark cost confirmed writes

2027-01-09

**How it showed.** A tester told two stories in the simulator. Both set confirmed writes aside, which would have been served had there been no landmarks.

1. Fast clocks opened a lossy epoch. The machines then went back to before it, keys and all, and served in a lower one. At the next blackout one wiped replica still had the higher epoch's landmark, and the roll call gave up every write since.
2. A wiped group opened an empty epoch. Its data was then put back on every replica, without the marks. The group came up empty.

**Cause.** The highest landmark alone said what had been given up, and replicas stored it in place of their own as soon as they heard of it. In the second story, replicas without marks passed for a wiped majority beside a holder.

**Fix.** A replica stores only landmarks of epochs that it saw. If a majority has kept ones from below a landmark's reset, that landmark gives up nothing, though it still raises the stamps.
An empty epoch gives up the old history only if some replica that is present has a mark.

**Test.** `TestAMinoritysLandmarkGivesUpNothingAgainstAMajoritys`, with the mutant `lm7`, and `TestDataThatIsPutBackWithoutItsMarkAfterAWipeIsServed`, in `internal/lab/sim`.

**Cost.** Writes that were given up come back if a majority's landmarks go back in time too, or if their holder has lost its mark beside a wiped majority.
A stale landmark still decides if too few of the others are present to overrule it: a reset that was really the later one leaves the same bytes.
