# A hang-up left part of a backup

2027-01-06

**How it showed.** An independent tester of the operator's tools noted that a backup whose terminal closes leaves its `.part` file behind. No later backup removes it.

**Cause.** The command cleaned up after SIGINT and SIGTERM, and died of SIGHUP.

**Fix.** `keelhaul backup` takes SIGHUP like those, unless it was started with that signal ignored, as by `nohup`. SIGKILL or a power cut still leaves the file, under a name that is not the backup's.

**Test.** `TestABackupThatIsHungUpOnLeavesNoFile`.
