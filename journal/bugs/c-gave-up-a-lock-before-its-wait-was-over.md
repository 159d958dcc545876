# C gave up a lock before its wait was over

2027-01-09

**How it showed.** The author of [the rule for stale keys](../clients/no-call-wins-by-a-stale-key.md) suspected it, and a tester confirmed it. Against a scripted replica, `kh_lock` with a wait of 450 ms was refused after 21 ms.

**Cause.** It took its last call to have lasted as long as it had asked. After a loss, a replica answers at once.

**Fix.** It reads the clock, as Python does.

**Test.** `TestALockIsNotGivenUpBeforeItsWaitIsOver`.
