# A boot behind a dead link left a replica in doubt

2027-01-06

**How it showed.** An independent tester of the core cut one follower of three from the leader alone, and rebooted it. It followed the log, but said `doubt` and refused every request.
When the leader was killed later, the other two were in doubt.

**Cause.** A leader admits only a replica that it hears. The replica that had booted counted one voter, and took that for the state of the group.

**Fix.** A replica does not say `doubt` while a peer that takes requests follows a leader that has won the ballot which both have promised. It passes its requests to that peer, as it did before
it booted. Only what it reports has changed, not what it decides.

**Test.** `TestReplicaThatBootsBehindADeadLinkToTheLeaderIsNotInDoubt` in `internal/lab/sim`.

**Since.** [It gets its vote too.](a-boot-behind-a-dead-link-cost-a-replica-its-vote.md)
