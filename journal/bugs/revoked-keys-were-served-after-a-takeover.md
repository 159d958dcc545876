# Revoked keys were served after a takeover

2027-01-10

**How it showed.** A tester of the recovery tools found three ways, and the manual admitted a fourth.

1. A reserve's member was revoked in a copy of the directory that had no keys of it. `cert confirm` said "Revoked", and the stolen keys joined again.
2. One bit flipped in a mirror, before its last list. `restore --at` exited 0, and the reserve confirmed a write of the revoked client.
3. An old folder was encrypted to a key that the restore was not given. The reserve got no list at all.
4. A backup had no list.

**Cause.** Each took "I cannot tell" for "none". Missing keys gave generation 0, which is far below any of a reserve's. The reader of lists skipped a file's errors, and stopped at the first folder that it could not open.
And `restore` went ahead when it could not give a list, "since a region may be waiting", so that its failure came after the reserve had begun to serve.

**Fix.** A replica's generation is never below its site's first. A mirror gives every list that it can, and an error unless the chain from each one on is whole. A backup's last page has the list, and says so even if that is empty.
`restore` gives the lists before any key, and stops there if one is missing. The operator can overrule that with `--ignore-missing-revocations`.
Whether a list is another authority's is now decided by its signature, so a backup still goes into a group with a new authority. The authority's commands also refuse a replica's certificate of an earlier site.

A tester of this fix restored an earlier program's backup, which has no list, into a group from `init --authority`, and a revoked client was served. We had asked for the flag only at a reserve. Now every other group that has kept an authority asks for it.

A backup's version stays 2. An earlier program skips the list, as if there were none, and so a backup can still take a group back to that program.

**Cost.** A takeover under TLS from an earlier program's backup needs the flag, and so does a restore from a mirror that is damaged after its last list. Whoever can take a backup can read the list, as a mirror could before.

**Test.** `TestAReservesMemberIsRevokedInACopyThatLacksItsKeys`, `TestDamageThatMayHideARevocationIsReported`, `TestAFolderUnderAnotherKeyWithholdsNoOtherList`, `TestABackupTakesItsRevocationsToTheReserve`, `TestAReserveWaitsForRevocationsThatACopyLacks`, `TestNoKeysOfTheOldSiteAnswerForTheReserve`.
