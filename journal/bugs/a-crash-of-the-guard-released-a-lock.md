# A crash of the guard released a lock while steps were at work

2027-01-07

**How it showed.** An independent tester of clients sent SIGQUIT to the process group of a job under `keelhaul lock`. The lock was released at once, and a step of the job made about 80 writes beside the next holder, in 6 runs of 6.
A job at its user's limit on processes did the same in 6 runs of 16, with no signal to the guard.

**Cause.** `keelhaul lock` took over from its guard only if that had died of a signal. But Go answers SIGQUIT, a panic or a lack of threads with exit status 2, which passed for the command's.

**Fix.** A guard that has finished its work leaves a mark on the tripwire that both hold. Without that mark `keelhaul lock` stops the descendants itself. To do so after every failed command would also have stopped
children that it had inherited, such as a `tee` that takes its output.

**Test.** The case "its guard quits" of `TestLockLeavesNoStepOfItsCommandAtWork`, in `internal/cli`.
An independent tester of the fix ran the first cases again, and saw no late write in 13 runs.

**Cost.** After a crash of the guard, inherited children were stopped too, as they already were if it was killed. If `/proc` did not show them, `keelhaul lock` waited for them
and kept the lock. [Both have been mended since](a-lock-waited-for-ever-after-its-guard-died.md).
