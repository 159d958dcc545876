# A lock's steps outlived a guard that could not act

2027-01-09

**How it showed.** Independent testers of locks found three ways for a step of `keelhaul lock` to work on beside the next holder: it had [left the process group](a-locks-steps-outlived-its-guard.md)
and both processes were killed, [`/proc` hid it](a-lock-did-not-stop-a-step-that-proc-hid.md), or [the guard was late](a-locks-guard-kills-late.md). Reading for this fix gave a fourth: both processes are paused, as by name.

**Cause.** At the deadline the guard had to run, and to find each step.

**Fix.** The kernel does both. A timer sends the guard SIGKILL 25 ms after its deadline, even if it is paused. The guard holds a pipe for its own process group, for each group that a step leads,
and for each step in any other group, such as the terminal's. Linux kills each of those when its pipe closes. The guard looks for new steps every 0.25 s. It also tells `keelhaul lock` the command's status at once, since it may be killed later.

A PID namespace and a control group were [rejected before](a-locks-steps-outlived-its-guard.md), and those reasons hold. To refuse where neither can be had would refuse every user without privileges.

**Test.** `TestLockLeavesNoStepAtWorkThoughNeitherOfItsProcessesCanAct` and `TestLockEndsAStepThatIsNotListedByTheDeadlineAndExitsAsItsCommandDid`.
`TestLockKillsItsCommandInTimeThoughItIsPausedItself` now takes a zombie for dead, since a guard that is killed cannot reap it.

**Cost.** The looks take at most a fiftieth of a processor, or one look in 2 s. When a guard is killed, the steps get SIGKILL with no SIGTERM, as the command itself did already. A guard that is paused for a whole TTL ends the command, though the lock was still held.

**Still open.** Only a privileged process could end these, so the fencing token is the defence:

- A step that made its group after the guard's last look, or that `/proc` hides and that is outside the guard's group, is still the guard's to find in time.
- Linux lets nobody signal a step of another user. `no_new_privs` would keep such a step from starting, but also breaks `ping`, `crontab` and `sendmail`.
- A killed guard needs a processor once more, to close its pipes.
