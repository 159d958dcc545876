# A history that was set aside twice lost records

2027-01-07

**How it showed.** An independent tester of [the name of a history with a hole](an-export-that-stops-at-a-hole-passes-for-complete.md) cut a replica's power after it had set its history aside, and before it had stored the new epoch's first record.
If it then filled a hole in its log from a peer, the export had 1 of 22 keys. If it had fetched ahead, it made a second file under another name, which pushed out the only copy of an earlier history.
The first could always happen, and that fix had made it likelier. The second came from that fix.

**Cause.** A history was set aside again if and only if its name was new. The name says nothing of which records a file has.

**Fix.** The records decide. Nothing is written if a file of the same epoch and checkpoint has them all. If the name is taken and the log has more, a file with the records of both takes its place, once it is durable.

**Test.** `TestAHistoryThatIsSetAsideAgainIsKeptOnceWithAllItsRecords`.

**Cost.** Such a file is read into memory when its history is set aside again.
