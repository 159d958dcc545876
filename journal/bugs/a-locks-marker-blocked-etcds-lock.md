# A lock's marker blocked etcd's lock for ever

2027-01-06

**How it showed.** After a restore, an independent tester of the clients took and released Keelhaul's lock `jobs/nightly`. From then on `etcdctl lock jobs` never returned,
and the election `jobs` named a leader that did not exist.

**Cause.** After an epoch that lost writes, a holder waits out a grace, and then wrote the key `jobs/nightly.epoch` so that later holders need not. That key had no lease, and lay
in the queue `jobs/`. No other place would do, since a client may have rights to that prefix alone.

**Fix.** There is no marker. The group says how long it is known to have lost nothing, from the age of the epoch's first cohort of leases, which a majority has timed.
A harmless epoch carries that time on. A lock waits until that time, or its client's own since it saw the epoch, has reached its grace.

**Test.** `TestALockLeavesNoKeyBehindAfterALoss` and `TestALockThatAResetForgotHasNoSecondHolder`.

**Cost.** The response to Epochs has one more field, and the state one more row. After the first epoch, a lock always costs one more read. A marker that
an earlier version wrote still blocks etcd's lock, until it is deleted.
