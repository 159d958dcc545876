# The first epoch can open twice

2027-01-09

**How it showed.** It is a listed limit, which an independent tester of the promises showed on nine processes. All disks went back to the bytes that `init` wrote.
A write that had been confirmed at epoch 1, index 21 was then missing at epoch 1, index 1.

**Cause.** A new group's first roll call opens no epoch (`isFirst` in `consensus/rollcall.go`).

**Fix.** None yet. In a trial, that roll call took its epoch and its index from the clock like any other, and left no record. The tester's case then gave a higher epoch and a higher index.

But 29 of the short tests of four packages failed before their run was cut off, and the tests against etcd compare revisions from 1. The status page, the dashboard and `keelhaul_last_reset_epoch` take epoch 1 to mean
that nothing has happened, and would need the first epoch's number instead. The entry also needs a flag of its own. That work was not finished.

**Test.** `TestKnownBugDisksThatGoBackToTheirFirstBytesOpenTheFirstEpochAgain`.
