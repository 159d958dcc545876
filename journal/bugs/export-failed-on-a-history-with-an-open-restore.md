# Export failed on a history with an open restore

2027-01-06

**How it showed.** An independent tester of the clients wiped a majority while a restore was under way. The survivor came back late and set its history aside.
`keelhaul export` said that a restore was under way, and always would, so the confirmed keys could not be got back.

**Cause.** A restore closes the state to backups until its reset, and a history that is set aside never gets that reset.

**Fix.** The export drops the restore from its copy of the state. Only a reset replaces the old keys, so they are all there.

**Test.** `TestHistoryThatWasSetAsideDuringARestoreCanBeExported`.
