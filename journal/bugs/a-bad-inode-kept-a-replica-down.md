# A flipped bit in an inode, or a wrong kind of file, kept a replica down

2027-01-06

**How it showed.** The review of disks gave one file the mode 0400, or made `checkpoints` a socket. The review of admitted
limits put pipes, devices and bad links in place of the mark and the directories. Each replica stayed down.

**Cause.** One file that did not open failed the log for ever. Only plain files and loops were moved out of a directory's place,
and `serve` refused the rest.

**Fix.** A replica mends the modes of its own files, and moves aside whatever has the wrong kind, except in `/dev`. What it
still cannot read it renames, [once that is safe](files-that-could-not-be-read-were-given-up.md). A link that leads
nowhere is [left alone](all-replicas-gave-up-their-files-at-once.md).

**Test.** `TestModesAreMended`, `TestAnythingInADirectorysPlaceIsMovedAside` and `TestWhatStaysUnreadableIsMovedAsideAndKept`.
