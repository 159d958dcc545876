# A boot behind a dead link left a replica in doubt

2027-01-06

**How it showed.** An independent tester of the core cut one follower of three from the leader alone, and rebooted it. It followed the log, but said `doubt` and refused every request.
When the leader was killed later, the other two were in doubt.

**Cause.** A leader admits only a replica that it hears. The replica that had booted counted one voter, and took that for the state of the group.

**Fix.** A replica does not say `doubt` while a peer that takes requests follows a leader that has won the ballot which both have promised. It passes its requests to that peer, as it did before
it booted. Only what it reports has changed, not what it decides.

**Test.** `TestReplicaThatBootsBehindADeadLinkToTheLeaderIsNotInDoubt` in `internal/lab/sim`.

**Still open.** It has no vote: `TestKnownBugAReplicaThatBootsBehindADeadLinkToTheLeaderGetsNoVote`. We went through two ways on paper. The leader could admit it on a forwarded vote. But an admission
also rests on the newcomer's status, which is never forwarded so that no replica can speak for another, and the leader's votes would have to be forwarded back. Or the lead could pass to a replica that
hears the newcomer. Unless that very replica wins, which earlier programs would not see to, the lead would change again and again.
