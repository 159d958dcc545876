# A reset serves memory that nobody sealed

2027-01-09

**How it showed.** A review of the admitted limits listed it. A bit flips while a replica applies an entry. Before it hears the others' confirmations, they are wiped, and its own log and checkpoints are destroyed.
The reset goes on from its memory, under a record that vouches for nothing.

**Cause.** The flip lies under valid hashes, and nothing is left to compare them with.

**Fix.** None. We built the rule that a reset takes no memory unless a known seal has its root. That ends this case. But a sound survivor is also ahead of its last seal whenever a commit reaches it before the confirmations do.
With the rule, such a survivor of a wiped majority kept 0 of its 36 confirmed keys, in 3 of 3 seeds, and without it all 36. The two survivors cannot be told apart, and with every seat present the group may not wait.
So the rule trades a wrong key, after a flip within one round, for the loss of all keys with no flip. It was dropped.

Two ideas were not built. Every replica could apply each entry twice, as [a group of one](the-same-flip-on-a-majority-was-believed.md) does, which doubles the state machine's work.
Or each could keep an undo of every entry until it is sealed, and a reset go back to that state. That would lose the writes which others had sealed and confirmed meanwhile.

**Test.** `TestKnownBugAResetServesMemoryThatNobodySealed` in `internal/lab/sim`, which is expected to fail.
