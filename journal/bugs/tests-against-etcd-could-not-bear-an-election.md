# Tests against etcd could not bear an election

2027-01-06

**How it showed.** A review of why CI fails by chance froze the tests' processes now and then. The group elected a leader, rightly said `Unavailable` meanwhile,
and `TestSameAsEtcd` failed in 2 runs of 3. `TestLocksAndElectionsAsInEtcd`, `TestEachWayIn` and the tests of stock clients assumed the same calm.

**Cause.** The tests were wrong. They took a call without an answer for a wrong answer.

**Fix.** Package `calm` watches each replica's status. A test excuses a call only if its error is one of those that mean "no answer", and the leader has
changed, or a replica has stalled or stopped serving. Beside a calm group every test is as it was. A broken connection is never excused.

- `TestSameAsEtcd` goes on. It repeats what was not executed. After a write of unknown outcome it compares all keys and leases: if they are etcd's, the
  reply was lost and the run gets one request longer; if not, the write is sent again. If the watch stream ends, both sides resume each watch from its last compared event.
- `TestEachWayIn` repeats the call, or that group of refusals.
- The scripts of locks and of stock clients cannot go on from an unknown outcome. They start again on a new group, ten times at most, and must pass once
  from end to end. What they had found wrong by then still fails the test.

**Test.** `TestComparisonBearsElectionsOnlyInADisturbedGroup` loses replies and ends streams on purpose. It demands that the comparison passes, that it fails
if the group is calm, and that it still catches each lie.
