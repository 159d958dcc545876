# Repeated orders let the log fill the disks

2027-01-09

**How it showed.** It was left over from [the wait for a save that fails](writes-waited-for-a-save-that-failed.md). Every two minutes a bare majority took another backlog of writes, which no log could trim.

**Cause.** The leader repeats an order to save after two minutes, in case damaged memory has stalled the save. Each order began the count of the backlog afresh.

**Fix.** While every majority that is present has a stalled save, the order carries the backlog over. [The wait itself has no fix](../impossible/serve-for-ever-beside-a-save-that-fails.md).

**Test.** `TestTheLogStaysBoundedHoweverLongASaveOfABareMajorityFails`.

**Cost.** Writes and renewals wait until the disk is mended or another replica returns, where some used to get in.
