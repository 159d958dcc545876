# A silent peer kept a refill on a deleted checkpoint

2027-01-06

**How it showed.** An independent tester of the core killed one replica's disk, and paused another while it refilled over a slow link. The second never
finished, although its link was sound again and the group was idle. With one more replica down, the group confirmed nothing.

**Cause.** The refill had settled on a checkpoint that its sound peers had since deleted. The replica with the dead disk sent heartbeats, but neither
blobs nor refusals. So the requests for that checkpoint went to it again and again, and left no room for the newest checkpoint.

**Fix.** A checkpoint whose requests have brought nothing for 7 s goes behind the others that are wanted, and a refill that had settled on it chooses again.
It also chooses again if all but the replicas that are still starting have refused the log after that checkpoint. Silence still counts as no refusal where a
reset rests on one, and the wait for a replica before a reset is as long as it was.

**Test.** `TestASilentPeerDoesNotKeepTheNextRootFromBeingFetched` and `TestARefillGivesUpACheckpointThatNobodySends` for the 7 s, and
`TestDeadDiskDoesNotKeepARefillOnADeletedCheckpoint` in `internal/lab/sim` for the log.
