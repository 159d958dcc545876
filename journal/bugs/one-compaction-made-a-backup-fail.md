# One compaction made a backup fail

2027-01-09

**How it showed.** An independent tester compacted at the latest revision while a backup or a Snapshot was under way. Both failed, where etcd finishes.

**Cause.** Each page makes good the earlier ones from the history, which the compaction had taken.

**Fix.** The backup begins again in the same stream, behind a page that voids the earlier ones, at most twice. To pin the history instead would have made a backup write to the log, and a dead reader hold memory. A backup that three compactions overtake still fails.

**Test.** `TestABackupThatACompactionOvertakesBeginsAgain` in `internal/kv/backup`.

**Cost.** Such a file keeps what the earlier tries had read, so it can be three times as large. The page is part of the backup's format 2.
