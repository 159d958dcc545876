# Another group's backup was restored without a word

2027-01-08

**How it showed.** An independent tester ran `restore south.backup --replace` against north. Neither that nor `--check` named a group.

**Cause.** A backup did not say whose it was.

**Fix.** The summary has the group's id, from `backup`, `Snapshot` and `export`. A group that has keys or leases refuses another's backup, unless `--from-group` gives that id. A plain switch would have stayed in a script, and excused the next mistake.
An empty group takes any backup, as a move to a new group needs. The field is new in a protobuf, so the file's format stays 1. A backup without it cannot be judged, and needs only `--replace`.

**Test.** `TestAnotherGroupsBackupReplacesDataOnlyIfThatGroupIsNamed` in `internal/server`.
