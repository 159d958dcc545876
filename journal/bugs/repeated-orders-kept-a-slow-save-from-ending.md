# Repeated orders kept a slow save from ending

2027-01-06

**How it showed.** An independent tester of the core stopped one replica of three, and gave another a disk of 12 MB/s, under scattered puts. The logs of both that were left grew
steadily, to 496 MiB in 160 s. After a restart of the slow one there was no write for 63 s.

**Cause.** The leader repeated its order after 10 s unless a majority was still saving. A new save replaces an unfinished one, so the slow replica never finished. And each order
restarted the backlog, by which the leader would have held the writes back.

**Fix.** The order is not repeated for two minutes while those who are saving and those who have saved make a majority, and the others do not. So the save ends, or else the writes wait for
it. The log then stays under about 24 times the usual log between two checkpoints.

**Test.** `TestLogStaysShortIfAMajorityNeedsAReplicaThatSavesSlowly` in `internal/lab/sim`. In the tester's case, on one machine, the log was trimmed now and then, and had come to 272 MiB.
The restart took 36 s, in which that disk read without pause.

**Cost.** Writes now wait for such a disk, and for up to two minutes at a time if its save never ends. The log then grows by as much again after each wait. Reads go on.
They also [wait for a disk whose saves fail](writes-waited-for-a-save-that-failed.md).

If the majority does not need the slow replica, that replica [has to look after its own log](a-slow-replica-never-trimmed-its-log.md).
