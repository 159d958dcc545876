# Savepoints starved the save of a replica with a slow disk

2027-01-08

**How it showed.** Two stories of the simulator failed after an unrelated merge. Over six seeds each, the slow replica's log grew to between 19 and 74 times the usual, against 22 to 33 with savepoints off. So they had passed by luck.

**Cause.** Savepoints paused only once a save had been overtaken, and the leader waits ten seconds for a straggler before it overtakes one. Until then each step flushed either the save's stream or the patches',
and the patches bore the pin of the checkpoint that was being saved, which therefore was never durable.

**Fix.** After each savepoint a save has 32 steps to itself. The log then grew to between 21 and 28 times the usual.

**Test.** `TestReplicaThatSavesSlowlyKeepsItsLogShortForAMinute` and `TestReplicaThatSavesSlowlyTrimsItsLog`.
