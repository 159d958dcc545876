# One flip in a savepoint cost all its writes

2027-01-10

**How it showed.** A tester of the core once took a group of one's log away and flipped 60 bits in its checkpoints' files. The reset passed over the savepoint, and went on from the older checkpoint. The loss was announced, and nobody knew its cause.
A developer did the same in the simulator, with a flip in every 16 KiB of the chunks: 6 seeds of 24 lost every write since the checkpoint, some to a single flip.

**Cause.** Parity and the peers are tried only for a checkpoint that the node *wants*. It kept a stranded savepoint, but did not want it. So one that the scrub had found damaged stayed so, and a reset takes only a whole one.

**Fix.** While no election is in sight, a damaged savepoint is wanted like an anchor. A reset's candidate waits up to 2 s for the verdict on it. Then 40 seeds of 40 kept every write.

**Wrong guesses.** That the map was the cause, and then that the damage was beyond parity and shared with the checkpoint. A rule that salvaged the savepoint's remains in the checkpoint's place changed no seed, since the checkpoint was whole.

**What is left.** The map has no parity, so a flip in it does lose the savepoint, or its later records, once the log is gone too. A second copy would double its writes for a case that takes every survivor's log.
So does damage that parity cannot mend, since a savepoint's remains are not salvaged.

**Test.** `TestASavepointWithoutALogIsMendedByItsParity`, with the mutant `sv1`. `TestKnownBugASavepointIsLostWithItsLogIfItsMapIsDamaged` shows the rest.

**Cost.** Up to 2 s of such a reset.
