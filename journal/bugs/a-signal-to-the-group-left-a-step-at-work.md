# A signal to the whole process group left a step of a lock's command at work

2027-01-06

**How it showed.** The tester of the [guard](a-locks-command-outlived-the-lock.md) sent SIGTERM to the process group of `keelhaul lock`. The script's
trap exited with 0, and in 4 of 15 runs its step worked on after the lock was released. Also, where `keelhaul lock` led its session, Ctrl-Z stopped it
for good.

**Cause.** The guard spares what a successful command leaves running, and could see the command end before it heard of the signal from `keelhaul lock`.
And as a parent in another group of the same session, the guard looked to the kernel like a shell that could continue the job.

**Fix.** The guard spares nothing until `keelhaul lock` has run on for eight more of its messages without stopping. The guard has a session of its own.

**Test.** `TestLockLeavesWhatItsCommandLeavesOnlyIfItWasNotStopped`, in `internal/cli`.

**Cost.** A command that leaves something running holds the lock 0.4 s longer.
