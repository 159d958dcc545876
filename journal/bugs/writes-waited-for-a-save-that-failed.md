# Writes waited for a save that failed

2027-01-06

**How it showed.** An independent tester of the core stopped one replica of three, and made every write of another's checkpoints fail. After 384 MiB of puts, writes and renewals
stopped for 97 s, and later again. `/readyz` said 200 throughout.

**Cause.** Since [a slow save is waited for](repeated-orders-kept-a-slow-save-from-ending.md), the leader held the writes back for any replica that said that it was saving. And nothing
outside the leader knew that writes were held back.

**Fix.** Only the second half. Whenever writes have waited 1.5 s for a checkpoint, `/readyz` says so.

We also had a replica say in its status if its save has made no progress for 10 s, and had the leader then repeat its order every 10 s, which lets writes in. No put failed any more. But
an independent tester of that fix found that the log filled the sound replica's disk of 1,200 MiB in about a minute. Reads stopped too, and mending the other disk no longer helped, since a log is trimmed only
by writing to it. That was worse, and we undid it. No log can be trimmed without a majority's checkpoint, so a limit in bytes would only put the wait off.

The flag stays, for [a replica that skips checkpoints](a-slow-replica-never-trimmed-its-log.md), which must not count on such a peer. The walk of a snapshot counts as progress, since a slow save can take
over 10 s to find out what it has to write.

**Test.** `TestReplicasKnowThatWritesWaitForACheckpoint` in `internal/lab/sim`, and `TestReplicaIsNotReadyWhileWritesWaitForACheckpoint`.
`TestKnownBugWritesOfABareMajorityWaitForASaveThatFails` shows the wait, and demands that the log stays short.

**Cost.** The status has one more flag, which earlier programs of this format ignore and never set. While `/readyz` says `busy`, a load balancer keeps reads away too.
