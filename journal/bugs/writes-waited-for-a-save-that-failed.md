# Writes waited for a save that failed

2027-01-06

**How it showed.** An independent tester of the core stopped one replica of three, and made every write of another's checkpoints fail. After 384 MiB of puts, writes and renewals
stopped for 97 s, and later again. `/readyz` said 200 throughout.

**Cause.** Since [a slow save is waited for](repeated-orders-kept-a-slow-save-from-ending.md), the leader held the writes back for any replica that said that it was saving. And nothing
outside the leader knew that writes were held back.

**Fix.** A replica says in its status if its save has made no progress for 10 s. The leader does not wait for such a save, but repeats its order every 10 s, which lets writes in. We go by
progress, and not by errors: a disk that is nearly full fails writes while it makes room, and a new order would then undo a save that can end. At first only bytes written counted,
but a slow save can take longer than that to find out what it has to write (`TestSaveThatIsSlowToBeginWritingIsWaitedFor`). If a majority is
still saving, nothing changes, so the log does not grow onto full disks. Whenever writes have waited 1.5 s for a checkpoint, `/readyz` says so.

**Test.** `TestWritesOfABareMajorityDoNotWaitForASaveThatFails` and `TestReplicasKnowThatWritesWaitForACheckpoint` in `internal/lab/sim`, and
`TestReplicaIsNotReadyWhileWritesWaitForACheckpoint`. In the tester's case, on one machine, no put failed and the longest gap was 0.4 s.

**Cost.** No majority has a checkpoint meanwhile, so the logs grow, up to `Limits.Log` entries. The status has one more flag, which earlier programs of this format ignore and never set.
While `/readyz` says `busy`, a load balancer keeps reads away too.
