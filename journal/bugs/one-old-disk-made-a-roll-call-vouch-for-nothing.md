# One old disk made a roll call vouch for nothing

2027-01-08

**How it showed.** An independent tester gave one replica of three a disk from before the previous blackout, after the log had been trimmed. Nothing was lost, but every watch ended, and a holder that called Lock again lost to its rival.

**Cause.** A seal of an earlier epoch that the log no longer reaches was taken for that of a forgotten epoch, so the roll call kept no index. Once every blackout opened an epoch, any old disk had such a seal. And a record that kept no index counted as a loss for locks, even if it was a roll call's.

**Fix.** Such a seal counts only if its holder is blank or its log has another lineage, as a replica from a forgotten epoch is or has. For locks, a roll call's record is a roll call's whatever it kept.

**Test.** `TestDiskFromBeforeTheLastBlackoutLeavesARollCallItsHistory`. A second test went with the distinction that it tested, when [locks came to treat all epochs alike](../clients/a-stale-key-is-created-anew.md).

**Cost.** An epoch that a roll call opened on old disks with slow clocks, and that was then forgotten, has the same lineage, and no longer shows by its seal. A disk from before a lossy reset still ends every watch at a blackout.
