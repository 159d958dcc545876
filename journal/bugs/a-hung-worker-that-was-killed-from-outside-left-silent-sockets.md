# A hung worker that was killed from outside left silent sockets

2027-01-06

**How it showed.** It was left open when [workers learnt to hang up](a-worker-that-outlived-its-kill-left-clients-waiting.md). With a replica's file system
frozen, its worker was killed with SIGKILL. Its connections stayed open and silent, and its ports accepted new ones.

**Cause.** The thread that waited for the disk kept the process's sockets. Only the worker could shut them, and it had had no warning.

**Fix.** If a killed worker has not ended after a second, the supervisor borrows each socket from the thread that is left, with `pidfd_getfd`, and shuts it.

**Test.** `TestSupervisorHangsUpForAWorkerThatOutlivesAKillFromOutside`. On one machine, with `fsfreeze`, a connection ended 5.5 s after the kill, and new ones were refused.

**Cost.** The systemd unit allows one more system call. It reaches only processes of the same user.

**Still open.** Before Linux 6.9 a file can be borrowed only from a process's first thread, which has ended: `TestKnownBugAHungWorkerThatIsKilledFromOutsideLeavesSilentSockets`.
There the worker would have to hand the supervisor every socket as it opens it, and say when it closes it. A supervisor that missed a close would then itself leave a
client waiting, with no fault of the disk. That is worse, and was not built.
