# An ended hold passed its fence after a restore

2027-01-10

**How it showed.** A tester of locks restored a backup from during a hold that had since ended. The key was back at the head of its queue, so a write with the old key and token passed its fence, and the hold was named as the leader.
Keelhaul's clients knew of their own ended holds. A process that had only been told the key and token did not.

**Cause.** A fence compared only keys, and a restore gives back exactly the backup's.

**Fix.** If the backup is of the group's own past, the restore notes on each place that the group no longer had it. The fences of the HTTP API and the Go client fail by that note, and such a key is not named. Its client is still refused once, and then goes to the back.

**Test.** `TestOnlyAHoldThatHadEndedFailsItsFenceAfterARestore`, and `TestAHoldOutlivesARestoreIntoAnotherGroup` for the other side.

**Cost.** A fence reads one more row, and three if its token is from before a loss.

**What is left.** Another group cannot know what became of a hold, nor can old disks. A stock client's comparison is etcd's, and knows no note. The key still blocks its lock while its lease lasts: stock waiters see only keys.
