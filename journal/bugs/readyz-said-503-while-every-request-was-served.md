# /readyz said 503 while every request was served

2027-01-06

**How it showed.** In the check of the promises, a replica heard a majority but not the leader. It served every request,
and `/readyz` said that there was no leader.

**Cause.** The batcher forwards requests to peers that hear the leader, but `Ready` asked only whether this replica
hears it.

**Fix.** `Ready` also passes if there is such a peer.

**Test.** `TestReplicaIsReadyIfItCanForwardToOneThatHearsTheLeader`.
