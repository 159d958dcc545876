# An export that stops at a hole passes for complete

2027-01-07

**How it showed.** An independent tester of set-aside histories damaged a replica's disk, and removed its mark. After a lossy epoch its backup ended at position 502 of 2,977, and `export` exited 0 without a warning.

**Cause.** `export` fails if its replay ends before the position in the history's name. A replica takes that from the end of its chain if the chain reaches the mark's head, since any later records were only fetched ahead.
Without a mark every chain does, so the history is named for the last record before the hole.

**Fix.** None. `export` now says that the backup may lack the writes after that position, and that `--requests` prints those that are left.
Making it fail whenever the file has records beyond a hole was tried. That also rejects backups which have all that the replica ever acknowledged, and `TestSalvagePrefersANewerStateThatLacksLittle` failed on three seeds.
The file does not tell the two cases apart. The replica would have to name the history for its last record if it has lost its mark.

**Test.** `TestKnownBugAnExportThatStopsAtAHolePassesForCompleteWithoutTheMark`.
