# A replica that was behind forgot a client's proof

2027-01-07

**How it showed.** A review of the known limits put a case that had [only been read in the code](a-first-call-overtook-the-proof-of-a-rollback.md) to the simulator. Two replicas of three went back with their memory and elected a leader.
The third heard their heartbeats, but had none of their entries yet. It was given a client's seal on a lost write, and then a read. On 10 seeds of 10 it answered in the old epoch, and no new one opened.

**Cause.** Only a log of a later ballot can contradict a seal. Of the seals beyond its log a node keeps just the highest, which was the new leader's. Besides, a seal that a peer had forwarded was dropped if the node's mailbox was crowded, and its read was not.

**Fix.** The batcher keeps a read together with its seals, its own or a peer's, until the replica has a sealed state of a later ballot. It then gives the node both in one step. A replica that has stopped taking requests refuses the read, which is tried again.
Nothing changes between replicas.

**Test.** `TestAProofReachesTheNodeThatRunsItsReadFirst` and `TestAReadWithAProofIsRefusedByAPeerThatHasStoppedAccepting`. The simulator has no batcher, and this has not been seen on real processes.

**Cost.** The other reads of that batch wait too, and begin their round only once the replica has reached the later ballot.

**Still open.** A peer that runs an earlier program can still forget the seal. A seal could also be [lost on its way to the peer](a-forwarded-read-ran-though-its-proof-was-lost.md).
