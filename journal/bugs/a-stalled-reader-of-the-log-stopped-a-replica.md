# A stalled reader of the log stopped a replica

2027-01-07

**How it showed.** An independent tester of the core gave three replicas a pipe each for standard error, let two of the pipes fill, and restarted the leader.
No put succeeded in 40 s, and two replicas did not answer `/status`. All served a second after the reader was back.

**Cause.** The goroutine that logged a line also wrote it, and the node's goroutine logs each new leader. The supervisor killed the silent worker, and
then blocked on its own line about that, before it had started the next.

**Fix.** Both processes hand their lines, gRPC's errors included, to a goroutine that does nothing else, through a queue of 256. Whoever logs still waits until the line is written,
so that a crash, a kill or an exec loses nothing while the reader is sound. But it waits for 100 ms at most, and not at all while an earlier line is overdue.
Lines that do not fit are dropped, and a later line says how many. The supervisor's wait needs no timer of the runtime's.

The file is not made non-blocking, since other processes share that setting. Nor would it do to poll for room first, since they can take the room too.
`keelhaul up` passes its own standard error on, and so needs no change. The first case now takes its first put within 0.1 s.

**Test.** `TestAStalledReaderOfTheLogStopsNobody` and `TestTheLogKeepsItsOrderAndCountsWhatItDrops` in `internal/server/supervisor`.
`TestAReplicaServesThoughNobodyReadsItsLog` in `cmd/keelhaul` runs the real `serve` on a full pipe, and fails if either process logs past the queue. No test covers gRPC's lines.

**Cost.** A line takes about a millisecond. While the reader stalls, a process takes 2 s longer to exit, and then loses its queued lines and the count of those dropped.
The runtime writes the report of a crash itself, so with a stalled reader a crash becomes a hang, which the other process ends after 4 s. A supervisor that crashes
just when it has no worker is left to the service manager's watchdog.

**Still open.** An independent tester of the fix found two things.

If standard error is a file whose disk hangs, the thread that writes to it outlives a kill, and its process can neither end nor exec. The replica serves on, but a worker with such a thread
is not replaced, and a supervisor with one replaces no worker. The supervisor gets one by logging the first replacement. So with `fsfreeze` the replica was down after one kill of its worker, or two,
and served within half a second of the thaw. Before the fix one kill was enough. A cure would be to leave the writing to a third process, which has not been tried.
`TestKnownBugAHungDiskUnderTheLogKeepsAWorkerFromBeingReplaced` shows the worker's case. A tracer holds the thread, so it needs no root and freezes nothing.

The line "replacing the supervisor" is lost, and not counted, if the reader stalls for some seconds around it: the worker that logs it exits without waiting for its queue.
The supervisor is replaced all the same. No test shows that.

**The third process** was weighed on 2027-01-10, and not built. A queue that drops is there already, and does not help, since it is the writing thread that cannot die. The third process would have to outlive both others, and nothing would watch it.
If it died, the next line would end the supervisor with `SIGPIPE`. A kill of all three would lose the last lines, which say why. That risk would fall on everybody who logs to a file, while the unit logs through a socket and is not exposed.
