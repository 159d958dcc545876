# An export that stops at a hole passes for complete

2027-01-07

**How it showed.** An independent tester of set-aside histories damaged a replica's disk, and removed its mark. After a lossy epoch its backup ended at position 502 of 2,977, and `export` exited 0 without a warning.

**Cause.** `export` fails if its replay ends before the position in the history's name. A replica takes that from the end of its chain if the chain reaches the mark's head, since any later records were only fetched ahead.
Without a mark every chain does, so the history is named for the last record before the hole.

**Fix.** Only a voter names its history for the end of its chain. A replica that has lost its mark, or has booted and so may have an old one, has no vote, and names it for its last record.
`export` then saves what it can, names the position after which the backup lacks writes, and fails.

Making `export` fail whenever the file has records beyond a hole was tried first. That also rejects backups which have all that a voter ever acknowledged, and `TestSalvagePrefersANewerStateThatLacksLittle` failed on three seeds.

**Test.** `TestAnExportThatStopsAtAHoleIsNotCalledComplete`, with a lost mark and an old one. On three real processes, a backup with 1 of 22 keys exited 0 before the fix and 1 after it, with either mark.
One case of `TestBothHistoriesAreSetAsideBesideLeftoversOfTheSameEpoch` expected the wrong name of a replica without a vote. It now expects that name of a voter only.

**Cost.** `export` also fails for a replica without a vote that had only fetched the later records ahead. Its backup is saved all the same.
A replica with such records that sets its history aside both before and after a boot [has it once](a-history-that-was-set-aside-twice-lost-records.md), unless it has fetched more in between. Then both files count towards the four that it keeps.

**Still open.** A replica keeps its vote if its mark and its run directory both go back in time without a boot. If its log is newer and has a hole, `export` only warns:
`TestKnownBugAnExportThatStopsAtAHolePassesForCompleteBesideAnOldMarkAndMemory`. Its files are those of a voter that has fetched ahead, so only the rule that was tried first would cover it.
