# After a reset, or beside a hung disk, nothing committed for two minutes

2027-01-06

**How it showed.** A review of the protocol let only the heartbeats of a new epoch's leader through, and started a replica whose disk never answered. Each stopped
service for about 120 s.

**Cause.** That leader took its founders to be still fetching. And a reset waited for a replica that was starting, whether or not it made progress.

**Fix.** Such a leader steps down, and [a replica whose disk returns nothing counts as absent](../protocol/a-second-fault-must-not-block-a-roll-call-or-hurry-a-reset.md).

**Test.** `TestLeaderWithFoundersStepsDownIfNothingCommits` and `TestHungDiskDoesNotHoldUpAReset`.
