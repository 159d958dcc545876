# A restore that succeeded was called failed

2027-01-06

**How it showed.** An independent tester of backups stalled the link at a restore's last step, for longer than `--timeout`. In four runs of five the command said
that the group would go on with its old keys, and the restore then replaced them.

**Cause.** After the last step the command read the epochs once, and took the lack of a record for a failure. That read had overtaken the step. And if the read
itself failed, the advice for it, "Nothing was changed", was printed for the restore.

**Fix.** Only the restore's record decides. The command waits 30 s for one, and otherwise says that it does not know.

**Test.** `TestRestoreIsNotCalledFailedWhileItsLastStepMayArrive` in `internal/kv/backup`, and `TestAnUnconfirmedRestoreIsNotSaidToHaveChangedNothing` in `internal/cli`.

**Cost.** If the last step is lost, the command fails up to 30 s later.
