# A history that is set aside twice can lack records

2027-01-07

*Since then.* A history's name [has its number of records](../storage/a-history-with-a-hole-gets-the-safe-reading.md), which mends this.

**How it showed.** An independent tester of exports cut a replica's power after it had set aside a history with a hole, and before it had stored the new epoch's first record.
The replica then filled the hole from a peer, whose disk died. Its export had 1 of 22 keys, and failed.

**Cause.** A history is set aside again only if its name is new. The name says nothing of which records a file has.

**Fix.** None. We had the log writer read the file, and replace it with the records of both. That mended this case, but [made others worse](an-export-that-stops-at-a-hole-passes-for-complete.md):
a zeroed file of 22 MB took 1.7 GB and kept the replica down, and after a patch for that, a slow disk still delayed it by 40 s. It was undone.

**Test.** `TestKnownBugAHistoryThatIsSetAsideAgainKeepsItsHole`.
