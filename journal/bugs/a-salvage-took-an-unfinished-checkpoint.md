# A salvage took an unfinished checkpoint, and lost keys that the disk had

2027-01-08

**How it showed.** An independent tester wiped two replicas of three, and destroyed one chunk on the third. In 2 of about 50 runs other keys went too. The epoch announced it, and `export` gave them back.

**Cause.** A power cut had left the next checkpoint unfinished. The reset took the newest checkpoint of which anything survived, though the one before lacked less, and the log after it was whole.

**Fix.** The checkpointer reports how many chunks a checkpoint lacks. Among those from which the log leads equally far, a reset takes the one with the fewest gaps.

The bytes that survive would not do, since a state that grows makes the newer look better. We first asked for under half as many gaps, but a checkpoint
that lacks the same chunk and one more would then have won.

**Test.** `TestSalvagePrefersAnOlderCheckpointAndItsLogToOneThatIsUnfinished`, and mutant `cd`. On the tester's disk the loss fell from seven keys to the four of the destroyed chunk.

**Cost.** The count is a guess at the loss. If a write between the two checkpoints turns on the older one's lost chunk, the replay stops there, and the newer might have kept more.
`export` has those writes. Only replaying both would tell. Nor do the two fill each other's gaps, beyond the chunks that they share: the replay would need each chunk as it was at the older position.
