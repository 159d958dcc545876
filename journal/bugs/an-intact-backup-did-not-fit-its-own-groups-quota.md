# An intact backup did not fit its own group's quota

2027-01-07

**How it showed.** An independent tester of the operator's tools stalled a backup of a group that held 15 of its 16 MiB, and meanwhile
moved 10 MB from some keys to others. `restore --check` called the file intact. Every restore of it into the same group failed with
"data would exceed the quota", and closed the group for 20 s. No data was lost.

**Cause.** Each page of a backup makes good the pages before it, and a key that has changed again waits for its last change. So the new keys
came before the old ones shrank, and the pages passed through a state of 25 MB that the group had never had. The group holds each step of a
restore against the quota, but the command looked only at the final size.

**Fix.** The check of the file, which already remembered each key, also notes where its last version is. The restore sends only those
versions, and no deletions. So what is staged only grows, up to the size that the command has compared with the quota. Every pair is still
checked. A page that has nothing left is sent as an empty step, so that the group does not give the restore up. A file that is replaced between
the two readings fails the restore. Neither the file's format nor the effect of an entry has changed, so the fix works with replicas and backups of
the earlier program. That program's `restore` still has the bug.

**Test.** `TestBackupThatPassesThroughALargerStateFitsTheQuota` runs the command. `TestFinalPairsRestoreWhatAllDoAndNeedNoMoreQuota` takes 20
backups under writes, and restores each in both ways, into its own group and another: keys, revisions, owners, leases, totals and
index are the same. Each also goes into a quota of exactly its size.

**Cost.** The command's table of keys has 8 more bytes in each entry, and it keeps one byte for each pair in the file. For 5 million pairs its peak rose from 225 MB to 307.
