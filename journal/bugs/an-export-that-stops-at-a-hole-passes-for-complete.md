# An export that stops at a hole passes for complete

2027-01-07

*Since then.* `export` [fails whenever records lie beyond a hole](../storage/a-history-with-a-hole-gets-the-safe-reading.md).

**How it showed.** An independent tester of set-aside histories damaged a replica's disk, and removed its mark. After a lossy epoch its backup ended at position 502 of 2,977, and `export` exited 0 without a warning.

**Cause.** `export` fails if its replay ends before the position in the history's name. A replica takes that from the end of its chain if the chain reaches the mark's head, since any later records were only fetched ahead.
Without a mark every chain does, so the history is named for the last record before the hole.

**Fix.** None. `export` now says that the backup may lack the writes after that position, and that `--requests` prints those that are left.
Making it fail whenever the file has records beyond a hole was tried. That also rejects backups which have all that the replica ever acknowledged, and `TestSalvagePrefersANewerStateThatLacksLittle` failed on three seeds.
The file does not tell the two cases apart.

Then we had a replica without a vote name its history for its last record. `export` then failed as it should, with a lost mark and with an old one. But an independent tester cut the power just after a history was set aside.
The second try then either [found its name taken](a-history-that-is-set-aside-twice-can-lack-records.md), and the export had 1 of 22 keys, or made a second file that pushed out the only copy of an earlier history.
Letting the records decide mended those two cases. A further tester then showed that a damaged or unreadable file kept the replica down or cost the records again, and that a replica which had fetched more still pushed out a history.
With a third patch, a slow disk or a link in place of the file was still worse than before. We undid it all: these lose data or keep a replica out, where the old bug gives a warning and leaves the writes in `--requests`.

**Test.** `TestKnownBugAnExportThatStopsAtAHolePassesForCompleteWithoutTheMark`.
