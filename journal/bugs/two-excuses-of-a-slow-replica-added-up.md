# Two excuses of a slow replica added up

2027-01-08

**How it showed.** `TestAClientOfASlowGroupSoonLeavesAFaultyReplica` failed in CI, and then in 62 runs of 568. The client left after 1.44 s, where 1.2 s is allowed.

**Cause.** A replica that says it is waiting for its group is excused for 350 to 437 ms. Its late answer restored the right to an excuse, but did not end the one that was running.
So the next began late, and the copy that followed could no longer outrun the original.

**Fix.** An answer ends its excuse.

**Test.** The same one, which then failed in none of 592 runs.
