# An election of Node's etcd3 hangs after a new epoch

2027-01-07

**How it showed.** An independent tester of the clients had three programs campaign with etcd3 1.1.2, opened an epoch that kept every key and lease, and killed the leader.
Nobody was elected in 60 s, no program saw an error, and observers went on naming the dead leader. That was so in 3 of 3 runs after a restore, and in 3 of 3 after two of three disks were wiped.
Without an epoch the next candidate was elected.

**Cause.** An epoch ends each watch with the error of a compaction, so that its client reads again. etcd3 then waits for its own cancellation of that watch before it passes the error on.
If that was its last watch, it has already closed the stream, and the cancellation never ends. The waiter still renews its lease, and so keeps its place in the queue.
etcd has no epochs, and does not compact a watch that is up to date.

**Fix.** None that we know of in the replica. That an epoch ends every watch is [promised](../../docs/PROMISES.md) (P46), and a watch that went on would hide a rollback.
Restart such candidates and observers after a new epoch.

The cancellation would end if the client already knew that its stream had broken. So we built a replica that ends the stream with an error just after the compaction. Eight candidates of eight still hung, since the client acts on the first before it reads the second.
By its source, it also hangs if it reconnects and its watch is refused. Only an event ends its wait, and that would have to be made up.

**Test.** `TestKnownBugAnElectionOfNodeHangsAfterANewEpoch`, in `test/clients`.
