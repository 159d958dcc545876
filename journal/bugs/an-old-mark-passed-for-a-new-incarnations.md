# An old mark passed for that of a new incarnation

2027-01-09

**How it showed.** [Three of 32,000 seeds](../testing/simulate-small-groups.md) rolled a group of one back in silence. Its first mark reappeared in memory just after a wipe.

**Cause.** The mark in memory was compared only with the replica's vote, and a new incarnation has none until its first mark is on disk.

**Fix.** The node keeps its incarnation's number beside the mark. It neither signs nor writes a mark with another, and restarts from its disk.

**Test.** `TestMarkOfAnEarlierIncarnationIsNotBelievedJustAfterAWipe`.
