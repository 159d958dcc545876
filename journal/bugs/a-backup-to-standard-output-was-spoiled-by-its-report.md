# A backup to standard output was spoiled by its report

2027-01-08

**How it showed.** An independent tester ran `keelhaul backup - > f 2>&1`, as cron jobs do. It exited 0, and `restore` refused the file. So did `>>` onto an earlier backup.

**Cause.** The report goes to standard error, which was the same file. And nothing checked that the backup began the file.

**Fix.** No report is printed if the two streams are one, and a file that is not empty is refused.

**Test.** `TestABackupGoesWhereItsPathLeads`.
