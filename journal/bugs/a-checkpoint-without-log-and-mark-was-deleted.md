# A checkpoint without its log and its mark was deleted

2027-01-06

**How it showed.** A review of the earlier fixes wiped a majority, and let a survivor return to the new epoch with only its checkpoints. It set nothing aside,
and its copy of the lost writes was deleted. So were all copies if every replica lost its log and its mark.

**Cause.** Only the log and the mark name a checkpoint, and say which history it belongs to. The first order to the checkpointer freed whatever they did not name.

**Fix.** A replica whose mark names nothing has its newest whole checkpoint kept, by an empty file in `superseded`, before it takes any entry of a lossy epoch.
Once it has caught up, the file is deleted if the group has had no lossy epoch. Otherwise the checkpointer looks for the epoch in the state itself, half a slice
in a tick. If that is not an epoch since the last lossy reset, the file becomes a history without a log. No format changes.

To read the epoch before joining would have been simpler, but its row can be in any chunk, and the group may need the replica's vote.

**Test.** `TestALateCheckpointWithoutLogAndMarkIsSetAside`, `TestCheckpointsAreSetAsideIfEveryLogAndMarkIsLost` and
`TestACheckpointOfTheGroupsOwnHistoryIsNotSetAside` in `internal/lab/sim`.

**Cost.** Such a replica has its old checkpoint on the disk while it fetches the new one. A state does not say its position in the log, so a checkpoint is
set aside even if the lossy reset kept all of it, unless the group still starts from it.

A checkpoint that is damaged too [was kept only later](a-damaged-checkpoint-without-its-log-was-deleted.md).
