# A boot beside a full disk still costs an epoch

2027-01-06

**How it showed.** In the simulator, one disk of three was full and another machine booted. The group served again after 15 s, in a new epoch that had lost nothing.

**Cause.** The machine that booted has no vote, and the full disk cannot store the entry that would admit it. A roll call needs every seat's promise on disk. So only a precaution is left.

**Fix.** None. We worked through two on paper.

- The full disk's replica could promise in memory alone. If its process then restarts, it can acknowledge an entry of the old ballot, and complete a majority with
  a vote that the other machine gave before it booted on an older disk. That entry could not be sealed, as in a precaution. But two entries would be committed at one position
  of one epoch, which Lemma 4, the Spin model and the simulator's checker all exclude.
- The promise could go to the run directory alone. That copy would then be ahead of the disk in its promise but not in its head, and every rule that compares the two would have to be proved again.

Either changes what the safety of every write rests on, to save an epoch that loses nothing.

We later tried the first. It takes four lines, and the group then kept its epoch, with three replicas and with nine. But the test's passing says nothing about the case above, for which
we found no argument, so we took it out again. A third way is to write the mark alone, whose file needs no new room. That would not help a disk that hangs or fails, and a torn
mark is recovered from the copy that goes into the log before it, for which there is no room.

**Test.** `TestKnownBugABootBesideAFullDiskCostsAnEpoch` in `internal/lab/sim`, which is expected to fail.

**Since then.** [Every roll call opens an epoch](../protocol/every-roll-call-opens-an-epoch.md), so this is no longer a fault.
