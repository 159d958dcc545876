# A malformed backup emptied the group

2027-01-06

**How it showed.** A review of hostile input restored a backup that had right checksums and an invalid key.

**Cause.** The check read only the checksums.

**Fix.** It applies the group's own rules to the content.

**Test.** `TestInvalidBackupLeavesTheGroupAlone`.
