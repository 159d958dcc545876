# A restart of an idle group made a lease late by half its TTL

2027-01-09

**How it showed.** An independent tester of the core restarted three idle replicas, in 2 s, while a dead client's lease of 60 s had 32 s left. It ended 29 s late. No release had this.

**Cause.** To spare flash, [a quiet group made no claims](../storage/a-quiet-group-makes-no-claims.md) in the first half of a TTL, so that time was only in memory. For the same reason, a stall that the replicas did not notice counted against a lease, beyond the promised 0.75 s.

**Fix.** That saving is taken out. Keeping the timers in the run directory would have mended the restart, but not the stall, and was not built.

**Test.** `TestARestartOfAnIdleGroupMakesALeaseOnlyASecondLate`.

**Cost.** An idle group with a lease writes its claims twice a second again. Before the saving that was over 30 GB a day on each of nine replicas, and with it under 1.
