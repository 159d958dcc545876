# A wait did not count while replicas checked their data

2027-01-07

**How it showed.** An independent tester of the promises repeated the case of [the replaced absent](a-minority-of-old-disks-cost-a-write.md). One holder of a write booted on an old disk, and after 5 s the other four came back on empty ones.
The write was gone, and the epoch was still 1. Four that are 4 s late should cost an epoch.

**Cause.** A replica counted its wait for a seat only once it was in doubt. Before that it waits for the others to check their data, which took 1.4 s with next to none, and takes longer with more.

**Fix.** It also counts while a majority is present, cannot elect, and is still checking. The simulator's checker had always allowed for that, and is unchanged.

**Test.** `TestWaitThatEndsByReplacementEndsInANewEpoch`, with four after 4 s, in `internal/lab/sim`.

**Cost.** An empty disk that is late after a blackout costs an epoch sooner, by the time that the others take to check their data. That epoch loses nothing. On real processes, four wiped replicas that were 4.5 s late now cost one, and did not before.

**Still open.** Four that are replaced within 4 s still pass for a blackout in which they were wiped. That is the first of the known issues.
Nobody counts until it has read its log, since the count is in the mark, which comes with the log. An independent tester slowed that reading on all five, and holders that were replaced after 8 s still lost the write in silence: `TestKnownBugAWaitDoesNotCountWhileEveryLogIsBeingRead`.
To count that time too has not been tried.

**Since then.** [Every roll call opens an epoch](../protocol/every-roll-call-opens-an-epoch.md), and no wait is counted.
