# A history that was set aside had no use of its parity

2027-01-06

**How it showed.** By reading, while [damaged checkpoints](a-damaged-checkpoint-without-its-log-was-deleted.md) were made to be kept. One flipped bit in a history's checkpoint cost `export` a whole chunk,
and the replay of the log after it, though the parity was in the same file. That history may be the last copy.

**Cause.** Parity was tried only when all peers had refused a blob, and nobody fetches for a checkpoint that is only kept. The cleaner in time deleted the file, and the parity with it.

**Fix.** `export` tries the parity, in memory. While such a checkpoint lacks a blob, the cleaner tries a file's parity before it empties the file, and has the checkpoint walked again.

**Test.** `TestExportMendsFromParity` and `TestTheCleanerTriesTheParityOfACheckpointThatIsOnlyKept`.
