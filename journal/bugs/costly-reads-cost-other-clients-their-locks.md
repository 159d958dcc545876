# An overload of costly reads cost other clients their locks and leases

2027-01-10

**How it showed.** A tester of the clients had 4,000 callers ask for the latest of 20,000 keys, on three replicas that shared a core. Six controllers held locks of 10 s beside them.
Three to six of Python's locks were lost in each run, and once three renewed leases ended. `b4ced4d7` lost none.

**Cause.** Batches of reads wait in order for the state machine, and each may take half a second. Two reads that renewals depend on waited among them: a replica's look at the revocations, for which every request is held,
and the check of a lock's key after its renewal. That queue was also [not timed](../clients/refuse-only-for-a-queue.md), so thousands of reads were admitted, and behind a gateway none was refused.

**Fix.** Those two kinds of read leave in batches of their own, which overtake the others in a turn of their own. The check is known by its form, so it needs no flag, and passes a gateway: one key was created at a token, perhaps none of a range before that, and there is no operation.
The wait of the other batches counts as a queue.

**Test.** `TestUrgentReadsOvertakeOthersButDoNotStarveThem`, `TestTheWaitOfReadsThatArePutOffIsKnown`, `TestReadsThatCountAsRenewalsLeaveFirstAndByThemselves` and `TestTheCheckOfALockGoesFirstAsARenewalDoes`.
The tester's script lost nothing, directly or behind a gateway, in one run of each on a busy machine.

**A wrong guess.** That any two comparisons could pass for a check. A second tester cost a holder its lock with 200 clients that asked whether anything under a prefix had changed.

**Cost.** A round with such a read has one more batch. A client can still give a costly comparison that exact form on purpose. It then shares the renewals' room, and holds urgent reads up as any costly read used to.
A batch that a replica forwards to a peer loses its place. Batches are still cut by count, so a renewal can wait half a second at each step.
