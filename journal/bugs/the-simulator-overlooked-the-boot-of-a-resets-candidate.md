# The simulator overlooked the boot of a reset's candidate

2027-01-07

**How it showed.** CI drew seed 3529611046006, which failed with "r1 opens epoch 1798552024, though the voters could elect".

**Cause.** The checker was wrong, and the group was right. Of five replicas two had been wiped and r1 had booted, so only two could vote. They waited 19 s for one of the wiped, and such
a wait [must end in a new epoch](../../spec/CONVERGENCE.md). It lost nothing. The checker allows that only if some replica has returned from a boot, and looked for one in the replicas' memory. But the candidate
of a reset admits itself in memory before it sends its entry, and here the candidate was the only one that had booted. The count of voters already went by the disks, for the same reason.

**Fix.** For a replica whose head is in a reset that has no seal yet, the checker takes the mark on disk too. It accepts no reset that it would have refused from another candidate.
No seed, limit or fault has changed.

**Test.** `TestCheckerAllowsAPrecautionThatTheOnlyReturnedReplicaOpens`, in `internal/lab/sim`.

An independent reader agreed that the checker was wrong, and found the new one as strict: in a scripted story the old one failed 13 right runs of 60 and the new one none, and both caught a mutant that resets too early.
The reader also saw that such an epoch breaks P24 as it is worded, so it is now a known issue: `TestKnownBugABootAndAWipedMinorityThatReturnsLateCostAnEpoch`.

**Still open.** The checker can still fail a right run, if the only returned replica is killed in the milliseconds between its promise and the reset's entry. Only an aimed story has shown that.
