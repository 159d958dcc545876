# A watch is silent during a restore

2027-01-07

**How it showed.** An independent tester of the promises opened a watch from a past revision during a restore. It was created, and then had no event and no notice of progress (P45), until the restore's epoch cancelled it or its stream failed after 15 s.

**Cause.** A restore refuses reads of history, and the broker tries them again until `stalledAfter`. A watch that is owed history gets no notice of progress meanwhile.

**Fix.** None. The stream could be ended sooner, but every replica would refuse the same read, and Python's etcd3gw never resumes a watch that has ended. That has not been tried.

**Test.** `TestKnownBugAWatchThatIsOwedHistoryIsSilentDuringARestore`.

*Since then.* A restore only stages its keys, so the old history stands until its epoch, and may be read meanwhile. On three replicas with a paused restore, a watch that had been silent for 15 s got its events at once,
then progress, and then the compaction error. `TestHistoryIsReadDuringARestoreAndShowsNoneOfIt` replaces the expected failure, whose fake made the refusal.
