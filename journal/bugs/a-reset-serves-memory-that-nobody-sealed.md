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

**A third idea,** weighed on 2027-01-10 and not built: keep each undo until its entry is sealed, and only at such a reset undo to the sealed root, and apply the entries again.
It would repair a flip that strikes after an entry's step has begun. One that strikes just before, as in the test, outlasts the undo: the replica then knows that it is wrong, and still has only that state or none.
The price is that a committed entry could be undone, after its results, its changes for watches and its timers have left the state machine. Entries that arrive committed have no undo today, so each replay and each catch-up would pay for one.
That puts every replica's common path at risk, for a flip within one round trip of the loss of every log and every other state.
