# No replica can tell a lock of one key from any other put

2027-01-10

**Problem.** Patroni and Node's `lock` take one key on a lease, if it is absent. If an epoch loses that key, another client takes it at once, while the first is sure of it for one more TTL.

**How we knew.** A reviewer of the known issues proposed that such a put wait one TTL after a reset or a restore, though not after a blackout. The same request claims a job, drops a duplicate, or registers a device, and nothing in it says which.

**Options.**

1. *Hold back every such put for its lease's TTL.* A key that drops duplicates for a day could not be written for a day, and no fleet could register for one TTL. That follows each restore and each repair that loses anything, against the promise of service within 30 s.
2. *The same, with a cap.* A cap that keeps that promise is below Patroni's TTL of 30 s, so the first holder is still at work.
3. *Hold back only the keys that a restore drops.* It does know those. But the first to ask for each is nearly always its own client, which has a new lease and so looks like a rival. Every such client would be shut out of its own key for a TTL, and the table would be as large as the fleet.

None covers old disks, which look like a blackout.

**Choice.** No fix, since each stops writes that are no locks, in the recovery that they are needed for. None was built. A lock that must outlast a loss has to be a queue.

**Wrong guesses.** None.

The expected failure is `TestKnownBugALockOfOneKeyDoesNotWaitForAForgottenHolder`.
