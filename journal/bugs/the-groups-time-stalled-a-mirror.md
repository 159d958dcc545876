# The group's time in a cut stalled a mirror

2027-01-10

**How it showed.** A tester of the fixes wrote 1,000 keys at once, and the mirror made no more cuts. An idle group with 20,000 leases gave it none at all. The fault came with [another fix](one-wrong-clock-deleted-a-mirrors-history.md), and was in no release.

**Cause.** A replica runs each read twice, and answers only if both agree. Each run read the clock anew, so a cut that took over a millisecond was refused as busy. The tests' clocks stand still during a call.

**Fix.** The time is read once for a request. One that goes through the log gets none, since replicas would differ.

**Test.** `TestTheGroupsTimeMakesNoTwoRunsOfARequestDiffer`.
