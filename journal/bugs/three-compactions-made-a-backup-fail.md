# Three compactions made a backup fail

2027-01-09

**How it showed.** It was left over from [the fix for one](one-compaction-made-a-backup-fail.md), which lets a backup begin again twice.

**Cause.** Each page needs to know which keys have changed since the last, and a compaction drops that from the history.

**Fix.** While a replica is serving a backup, it keeps in memory the keys of the changes that history drops, with a checksum (`kv/overtaken.go`). Nothing is written to the log. A backup still begins again if it moves to another replica just then, or if its reader falls over 16 MiB of keys behind.

**Test.** `TestCompactionsMakeNoBackupFail`, `TestABackupGetsPastAChangeThatWasDroppedTwice` and `TestABackupTrustsNoDroppedChangesThatAreDamagedOrIncomplete`.

**Cost.** Up to 16 MiB of keys on that replica, until 100,000 entries after the last page.
