# A new rule hid two mutants

2027-01-06

**How it showed.** CI found that the simulator's seeds no longer caught `15-leader-reaches-majority` and `r3-founders-awaited-after-commit`.

**Cause.** Each keeps a leader in place that commits nothing. Followers now [shun such a leader](a-replica-whose-data-never-came-held-up-a-reset.md) after 10 s, so the group met the 30 s all the same.

**Fix.** Two stories demand a commit within 5 s, which only the leader's own stepping down gives. They are stricter in time than the seeds, and try fewer situations.

**Test.** `TestLeaderWhoseBatchesReachNobodyMakesWay` and `TestLeaderWithFoundersStepsDownIfNothingCommits`, which the two mutants now name.
