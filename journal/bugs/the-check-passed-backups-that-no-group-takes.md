# The check passed two kinds of backup that no group takes

2027-01-06

**How it showed.** An independent tester of the operator's tools restored a backup with 500,001 leases, and one with a value a few bytes
too long. `restore --check` called both intact, and the restore then failed.

**Cause.** The check did not count leases against the group's limit, and measured a step without the session that the client adds.

**Fix.** It does both. Such a failure also [costs no data](a-restore-deleted-the-old-keys-first.md) now.

**Test.** `TestCheckKnowsWhatAGroupTakes`.
