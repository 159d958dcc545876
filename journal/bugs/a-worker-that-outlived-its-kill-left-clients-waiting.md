# A worker that outlived its kill left clients waiting

2027-01-06

**How it showed.** An independent tester of the core froze a replica's file system for longer than the watchdog allows. The replica's connections stayed open and silent,
its ports accepted new ones, and its log said nothing.

**Cause.** The supervisor had killed the worker, but a thread that waits for a disk may not end before the disk answers. Until the last thread ends, the kernel keeps
the process's sockets. The supervisor waited for that, and logged only afterwards.

**Fix.** The supervisor warns the worker before it kills it, and the worker shuts every network socket. Clients then move on at once, and new ones are refused.
If a killed worker has not ended after 3 s, the supervisor logs an error every minute. It also keeps systemd's watchdog content, since no other worker could get the data directory.

**Test.** `TestWorkerHangsUpBeforeItIsKilled` and `TestWorkerThatOutlivesItsKillIsReported`. On one machine, with `fsfreeze`, a watch ended after 12 s, where it had stayed open.

**Cost.** A worker that is too damaged to take the warning is replaced half a second later.

A worker that crashes or is killed from outside gets no warning. [The supervisor hangs up for it](a-hung-worker-that-was-killed-from-outside-left-silent-sockets.md).
