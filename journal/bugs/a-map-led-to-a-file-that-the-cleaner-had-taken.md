# A map led to a file that the cleaner had taken

2027-01-08

**How it showed.** A new test of patches under writes that are undone could not read a chunk by its place. A replica would have read all its tables and found the chunk by hash, so
the fault cost a quick start and no data. No release had it.

**Cause.** Not the undo, which we blamed first. The cleaner rewrites every chain that touches its victim, and told the map when the victim went. But a chain has pieces in several files, and the cleaner can turn to
another of them first.

**Fix.** The moves are reported before any file goes.

**Test.** `TestPatchesFollowWritesThatAreUndone`.
