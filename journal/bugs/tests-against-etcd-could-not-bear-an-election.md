# Tests against etcd cannot bear an election, and stay so

2027-01-06

**How it showed.** A review of why CI fails by chance froze the tests' processes now and then. The group elected a leader, rightly said `Unavailable` meanwhile,
and `TestSameAsEtcd` failed in 2 runs of 3. `TestLocksAndElectionsAsInEtcd`, `TestEachWayIn` and the tests of stock clients assume the same calm.

**Cause.** These tests inject no fault, and demand an answer to every call. A machine that freezes a replica for a second is a fault.

**Fix.** None: two were tried, and both are undone. The tests are again as they were, line for line.

1. The first excused a call without an answer if the group had just been disturbed, and then repeated it, or the whole script. An independent reader found that
   a stall which a request caused excused itself.
2. The second also wanted evidence from the clock or the kernel that the machine was starved, and had a cap. The reader found that on a shared machine there is
   nearly always such evidence, and that the events of a watch stream that had ended were not compared.

No way is as strict. To repeat a refused call, and demand that it then succeeds, also passes a group that elects or refuses for no reason, which these tests
catch today. From outside, that cannot be told from a freeze at the same moment. Longer timers would test another configuration than the one that ships, and
real processes and stock programs cannot run on a fake clock.

**Test.** Those named. They need a machine that does not freeze them, as [CONTRIBUTING](../../CONTRIBUTING.md#tests) says.

They were then run in turn on two cores of one machine, beside four busy loops, and frozen for up to 2 s about every 3 s. `TestSameAsEtcd` passed 12 runs of 14. In both failures
the group had just elected a leader, and the stream of renewals had ended. The other six passed every run: 13 for the scripts of Node and Python, and 14 for
`TestLocksAndElectionsAsInEtcd`, `TestEachWayIn`, `TestConcurrencyRecipes` and `TestEtcdctl`.
