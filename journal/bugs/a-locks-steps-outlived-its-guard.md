# A command's steps outlived the lock and its guard

2027-01-06

**How it showed.** An independent tester of the clients killed `keelhaul lock` and its [guard](a-locks-command-outlived-the-lock.md) with SIGKILL, as a
kill by name does. The command died, and its children worked on beside the next holder's.

**Cause.** Each of the two processes stands in for the other. With both gone, only the command itself had a signal from the kernel.

**Fix.** Both hold a pipe that makes Linux send SIGKILL to the command's process group when the pipe closes. Without a terminal, the guard and the command
now have a session of their own, so that nothing else is in that group. At a terminal it is the shell's job, if `keelhaul lock` leads that.

**Test.** `TestLockLeavesNoStepAtWorkThoughItsGuardIsKilledToo`, in `internal/cli`.

**Cost.** Without a terminal, a signal to the group of `keelhaul lock` no longer reaches the command directly. It gets SIGTERM from the guard, as before.

**Still open.** A step that makes a group of its own is out of reach, and so is any step at a terminal if a script, a pipe or `timeout` comes before `keelhaul lock`:
`TestKnownBugAStepInAnotherGroupOutlivesALockAndItsGuard`. A third process could be killed as well. Only a PID namespace or `ptrace` makes the kernel end
every descendant, and without privileges both break `sudo` in the command.
