# A backup whose epoch was in the future could not be restored

2027-01-06

**How it showed.** A review of hostile input took a backup of a group whose clocks were ten years ahead. A sound group refused it.

**Cause.** A new epoch came from the clocks, and had to be above the backup's.

**Fix.** [A restore opens its epoch above the backup's](../storage/a-restore-opens-its-epoch-above-the-backups.md).

**Test.** `TestBackupFromTheFutureGoesIntoANewGroup`.
