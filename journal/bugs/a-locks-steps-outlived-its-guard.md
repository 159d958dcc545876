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
`TestKnownBugAStepInAnotherGroupOutlivesALockAndItsGuard`.

**Why we know of no fix that suits every command without privileges.** This is about a step with a group of its own. Every process of ours can be killed at once, a third guard too. So only the kernel can end the steps, and it has few ways to act on a death:

| way | why not |
| --- | --- |
| a signal at the parent's death | A fork clears it, so it reaches only the command. |
| a signal when a pipe closes | It reaches one process or one group. This is the fix above. |
| a filter that forbids `setsid` and `setpgid` | It breaks shells and `timeout`. Without privileges it also needs `no_new_privs`, under which a set-user-ID program ran as its caller when we tried. |
| a PID namespace | Without privileges it was refused. Inside a user namespace it worked, and a set-user-ID program again ran as its caller. With privileges, the command would see other process IDs than the rest of the machine. |
| `ptrace` with `PTRACE_O_EXITKILL` | Linux ignores set-user-ID under a tracer without privileges, and the command could not be debugged. |
| a control group | Somebody must be alive to kill it. A service manager is, so run the lock as a service. |

Without privileges, each way that reaches every step breaks commands that work today, such as any with `sudo`. So none can be the default for everybody. For root, or
behind a flag, one could work, and we have not built it. Nor have we tried to mend the case at a terminal, where the command could get a group of its own and the
terminal, or a pseudo-terminal. No way reaches a step that is run by `ssh` or `at`, or helps if the machine is paused. The fencing token covers all of these.
