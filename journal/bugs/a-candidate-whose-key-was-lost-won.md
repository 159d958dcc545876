# A candidate whose key was lost won at once

2027-01-09

**How it showed.** An independent tester of the clients paused a candidate of clientv3's, let the one ahead of it withdraw, and restored an earlier backup. The candidate won as soon as it woke, beside the forgotten leader. Old disks did the same.

**Cause.** An election reads the last key that is older than its own, and never looks for its own. If that was missing, the replica took the read for a plain one.

**Fix.** Such a read fails with `FailedPrecondition` if it finds nobody ahead, no key has its revision, and that revision is from before the last loss. It also fails behind other candidates if that revision may be lost: the same tester saw one wait for good behind its own earlier key.

**Test.** `TestACandidateWhoseKeyALossTookDoesNotWaitBehindItsEarlierOne` and `TestACandidateWhoseKeyALossTookDoesNotWin`.

**Cost.** An independent tester saw a plain read of that form fail after a harmless blackout. It is now answered, unless the prefix's first key is named after its lease, or the prefix is empty and an epoch may have lost that very revision: `TestAPlainReadForTheLastOlderKeyIsAnsweredAfterALoss`.
