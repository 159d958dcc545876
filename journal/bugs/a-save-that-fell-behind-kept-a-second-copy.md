# A save that fell behind kept a second copy of the state

2027-01-06

**How it showed.** Under evenly spread writes, replicas passed their bound on memory by up to 4% while others healed. A check of
the admitted limits then showed in a small test that nothing limited the excess, short of the whole state.

**Cause.** A save keeps the old version of each chunk that is changed before it has been written. Only a replay gave up a save that kept too much.

**Fix.** Once the old chunks come to three tenths of the state and 64 MiB, the state machine writes the save itself after each entry, until they are
below that again. If the disk takes nothing, or 128 steps are not enough, it gives the save up. To give it up at once would be simpler, but
all replicas would do so together, and none would finish a checkpoint until the log was full.

**Test.** `TestASaveThatFallsBehindKeepsNoSecondCopyOfTheState`. [Later runs](../results/2027-01-06-resets-and-refills.md#memory-while-a-minority-refills) kept the bound, but those of nine replicas at 2 GB have not been repeated.

**Cost.** At that limit, writes go only as fast as the disk takes the checkpoint.
