# A batch's number is never used again

2027-01-08

**Problem.** Each seat numbers its batches, and the leader took only the next number. A batch that was given up, or whose process had ended, left its number to a later one.
If it reached the leader after all, it took that one's place, and a write on a healthy group had an unknown outcome.

**How we knew.** [A fresh seed](../bugs/a-batch-of-an-ended-process-failed-a-later-write.md) found the ended process. The leader then dropped batches that had waited 0.4 s on an idle link,
which was a guess. The batch that was given up stayed an expected failure.

**Options.**

| option | ended process | given up | cost |
| --- | --- | --- | --- |
| A batch names its predecessor by hash | ended, but for its first batch | **stays**: both batches have the same predecessor | each entry needs each seat's last hash: 144 bytes at nine |
| The origin renumbers a batch that was displaced | ended | ended | one corrupt replica could apply a write twice |
| The origin keeps sending what it has given up | stays | ended | the write that was given up always runs, however late |
| **A batch with none pending before it may skip numbers** | ended | ended | one flag, and numbers of 4 bytes |

Only the last was built. The others fell by reasoning.

**Choice.** Applying a batch at most once needs only that a seat's numbers rise. They had to be consecutive so that no batch overtakes another which the origin still wants, and that matters only while one is pending.
So a batch that finds the outbox empty is marked `First`, and follows any lower number. A process goes on from its own last number, and a new process jumps ahead of the log's. Once the later batch is ordered, the earlier can
never run. A skip is below 2^24, so the numbers cannot wrap round. The leader's `dropOrphans` is deleted.

**Wrong guesses.** The plan was the hash, which does not end the known issue. Our first jump at a start was a fixed 1,024. `TestABatchOfAProcessThatHasEndedFailsNoLaterWrite` then failed, since two processes in turn
began at the same log, and chose the same numbers. The jump is now drawn from 8 million. One case is left: a process dies before any of its batches is ordered, and its first is delayed until its successor has writes in flight.
Those can then have an unknown outcome.
