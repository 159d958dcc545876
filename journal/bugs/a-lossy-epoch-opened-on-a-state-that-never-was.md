# A lossy epoch opened on a state that never was

2027-01-06

**How it showed.** In a run at full size the leader and three others were cut off. The other five went on, and were then destroyed. The judge of `test/witness` found two writes in the new epoch that no watch had seen.
One had had an unknown outcome. The other was a transaction that the client had sent again, and that the five had answered with its other branch.

**Cause.** A reset goes on from the best surviving log, to its end. That log ended in entries which the five had replaced. The epoch's record rightly vouched only for what came before them.

**Fix.** None is possible. The four hold the same bytes as in a run in which the five had stored those entries too, and had confirmed them to a client before they were destroyed. To drop the entries would lose confirmed writes there.

**Test.** `TestKnownBugALossyEpochCanOpenOnAStateThatNeverWas` in `internal/lab/sim`.
