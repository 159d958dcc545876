# A lock's command worked on beside the next holder's

2027-01-06

**How it showed.** The testers of the clients and of the operator's tools ran a shell script under `keelhaul lock`. After SIGTERM, or once the lock
was lost, the script's current step went on beside the next holder's. After `kill -9`, any command went on. A command that exited with 0 on SIGTERM
gave the status 1.

**Cause.** Only the command's own process was signalled, and only by a `keelhaul lock` that was still alive. The status was that of the cancelled
context.

**Fix.** A second process, the guard, runs the command and adopts its orphans. When a pipe from `keelhaul lock` closes, for whatever reason, the guard
stops all its descendants, and the lock is released only when they are gone. If the guard is killed, `keelhaul lock` does the same. A process group
was not used, since the command could then not read the terminal. What a successful command leaves running is left alone. Outside Linux, a process
that was already an orphan is out of reach.

**Test.** `TestLockLeavesNoStepOfItsCommandAtWork` and `TestLockLetsItsCommandReadTheTerminal`, in `internal/cli`.

**Cost.** One more process for each command.
