# Slow readers kept a burst from a watcher

2027-01-06

**How it showed.** An independent tester suspected it from reading. It was shown in a test, and not on real processes: while one host held 100 MiB of
replies, another's watcher got nothing of a burst of 12 MiB.

**Cause.** A stream takes its whole queue at once, and needs eight times that much room. Readers that are slow, but not stuck, are not evicted. The queue
was left to history only after further writes.

**Fix.** A stream that has found no room for a second leaves a queue of over 1 MiB to history, and takes it from there a MiB at a time. One revision still
needs room for all of it.

**Test.** `TestBurstReachesAWatcherThoughSlowReadersHoldTheRoomForIt`.

**Cost.** Such a stream's events are read from history.
