# A replica said that it was ready while a long entry held up every request

2027-01-06

**How it showed.** An independent tester of the promises deleted 450,000 keys, and ended a lease of as many, on a starved machine. For 3 s every replica answered 200 on `/readyz`,
and served none of the requests sent meanwhile. Once the leader changed too.

**Cause.** Such a deletion is one revision, so every replica applies it in one step, and all else waits. Readiness looked only at the leader and at who takes requests.

**Fix.** `/readyz` says 503, with `busy`, once committed entries have waited 1.5 s and none was confirmed, unless the replica forwards its requests (`server/view.go` `heldUp`).
Requests are still taken and no stream is ended, since every other replica is as busy. For that reason etcd's `/health` and gRPC's health service do not change.

**Test.** `TestReplicaIsNotReadyWhileALongEntryHoldsUpEveryRequest`.

**Cost.** A load balancer that acts on a single 503 can drop every replica for a few seconds.

**Still open.** The wait itself: `TestKnownBugALargeTransactionHoldsUpOtherRequests`. To delete in slices would show readers half a revision, and a lower limit would refuse what etcd allows.
Either changes what an entry does, which replicas of both versions must agree on during an upgrade.
