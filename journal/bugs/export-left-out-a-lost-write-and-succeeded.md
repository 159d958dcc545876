# Export left out a lost write and succeeded

2027-01-09

**How it showed.** An independent tester of the operator's commands flipped a bit in a history. `export --requests` printed 199 of 200 writes, and exited 0.

**Cause.** Only the export as a backup asked whether the history was whole. Writes that were only in the checkpoint got a warning, and without `--after`, or with `--after 0`, not even that. And an anchor that was overwritten had so high a position that no record seemed to be missing, even to a backup.

**Fix.** `--requests` prints what is left, and fails unless the log leads from the anchor to the history's end, and has all that follows `--after`, or without that flag every write. An anchor beyond the history's end is not believed.

**Test.** `TestExportFailsIfRecordsLieBeyondAHole` and `TestExportFailsIfTheLastRecordIsLost` in `cmd/keelhaul`.
