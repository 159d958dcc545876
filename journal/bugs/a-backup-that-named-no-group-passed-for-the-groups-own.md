# A backup that named no group passed for the group's own

2027-01-09

**How it showed.** The manual admitted it: `restore --replace` took any group's backup of format 1 or 2.

**Cause.** An unknown group was treated as the right one, and matched any `--from-group`.

**Fix.** Such a backup is a stranger's, and is named by `--from-group unnamed`.

**Test.** `TestABackupThatNamesNoGroupIsNotTakenForTheGroupsOwn` in `internal/cli`.

**Cost.** A script that restores such a backup over keys needs the flag.
