# Lock erased a leader's value

2027-01-06

**How it showed.** The tester of the clients won an election, and then called Lock with the same name and lease. The
leader's value was gone. In etcd it stays.

**Cause.** Lock was a Campaign with an empty value.

**Fix.** Lock puts its key only if there is none.

**Test.** `TestLockLeavesALeadersValue`.
