# One flipped bit on a lone survivor cost every key, or every later write

2027-01-06

**How it showed.** The review of admitted limits wiped two replicas of three, and flipped one bit in the third's checkpoint. In a
top node that cost all 40,001 keys. In a value it cost 3 keys, and all 500 later puts to other keys.

**Cause.** A blob could only be repaired from a peer. What lies under a lost node cannot be proved, and
[a replay stops at a lost chunk](../protocol/a-salvage-stops-replay-at-the-first-gap.md).

**Fix.** Each flush of blobs, about a MiB, ends with 8 KiB of parity. When no peer has a blob, that undoes one run of damage of up to
7 KiB, such as a bad sector. Both cases now lose nothing. Against heavier damage, such as a lost file, a save writes each node twice, far apart.
A replica that fetched its checkpoint has one copy of each node until it next changes.

Heavier damage to the last copy of a chunk can [still stop the replay](a-swap-of-a-lost-key-cost-all-later-writes.md). To go on would make up a history that never happened
(`TestKnownBugAChoiceOfWritesByALostValueCostsLaterWritesToOtherKeys`).

**Test.** `TestALoneSurvivorMendsAFlippedBit`, `TestALoneSurvivorThatLosesAnyOneFileKeepsMostOfItsState` and `TestParityUndoesOneRunOfDamageInAFlush`.

**Cost.** 8 KiB of disk for each flush, which is under 1% of a large checkpoint, and 272 bytes more for each node that a save writes. It is part of disk format 2.
