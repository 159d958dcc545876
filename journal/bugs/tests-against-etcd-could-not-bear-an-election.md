# Tests against etcd could not bear an election

2027-01-06

**How it showed.** A review of why CI fails by chance froze the tests' processes now and then. The group elected a leader, rightly said `Unavailable` meanwhile,
and `TestSameAsEtcd` failed in 2 runs of 3. `TestLocksAndElectionsAsInEtcd`, `TestEachWayIn` and the tests of stock clients assumed the same calm.

**Cause.** The tests were wrong. They took a call without an answer for a wrong answer.

**Fix.** Package `calm` watches each replica's status, and the machine. A test excuses a call only if its error is one of those that mean "no answer", and
within the last 8 s both of these were seen. Otherwise every test is as it was.

- The leader changed, or a replica stalled or stopped serving.
- The machine was starved, by evidence that does not come from a replica: the test's own ticker was 100 ms late, the kernel reports that a processor was stolen
  or a thread waited for one for as long, a tracer stopped a thread, or the test's own write to disk took 200 ms.

A group gets 30 excuses at most, each good for a second. A broken connection, a script's failed assertion and the test's own deadline are never excused.
The scripts for Node and Python end at their first failure, so that it is judged alone. With an excuse:

- `TestSameAsEtcd` goes on. It repeats what was not executed. After a write of unknown outcome it compares all keys and leases: if they are etcd's, the
  reply was lost and the run gets one request longer; if not, the write is sent again. If the watch stream ends, both sides resume each watch from its last compared event.
- `TestEachWayIn` repeats the call, or that group of refusals. It reads a status page again that has stalled.
- The scripts of locks and of stock clients cannot go on from an unknown outcome. They start again on a new group, ten times at most, and must pass once
  from end to end. What they had found wrong by then still fails the test.

**Test.** `TestComparisonBearsElectionsOnlyInADisturbedGroup` loses replies and ends streams on purpose. It demands that the comparison passes, that it fails
if the group is calm, and that it still catches each lie.
The tests of `calm` show that an excuse needs both kinds of evidence, fresh, and that excuses run out.

**The first fix was too lenient,** as an independent reader found. It asked only whether the group was disturbed, so a stall that a request caused excused
itself. It took the test's own deadline for "no answer", so a hang cost only an attempt. And it did not count. Two faults were planted by hand, on one machine:
a write that stops its replica for 1.5 s and then says "no leader", and a write that hangs. Each struck once in a run. The first now fails the tests on a quiet
machine, and the second also on a starved one.

**What is left.** If the machine is starved within 8 s of a call that the product leaves unanswered by its own fault, the two cannot be told apart, and only the
caps hold. So too if the replicas themselves use up all processors. etcdctl's own limit of 5 s on a call counts as "no answer".
With both kinds of evidence, a failure of `cert revoke` is also excused, though it must succeed in the end, and so is a status of etcdctl that shows no single leader.
So on a starved machine these tests are less strict than they were.
