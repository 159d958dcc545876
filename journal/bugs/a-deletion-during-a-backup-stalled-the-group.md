# One large deletion during a backup stalled the group

2027-01-06

**How it showed.** A tester of the operator's tools deleted a million keys that a running backup had passed. For a minute
almost no put was confirmed within a second, and the backup failed.

**Cause.** A page could not end inside a revision, so the next page had to hold the whole deletion. That read outlasted its
deadline, and the client sent it to every replica in turn.

**Fix.** A request for a page now names a step within its revision, so a page ends wherever it is full.

**Test.** `TestBackupCatchesUpWithALargeRevisionInSmallPages`. It replaces a test which demanded that such a backup fail.

**Cost.** `BackupRequest` has one more field. A `keelhaul backup` from before this change passes it on unread.
