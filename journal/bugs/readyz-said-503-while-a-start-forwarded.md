# /readyz said 503 while a starting replica served

2027-01-06

**How it showed.** In the check of the promises, a restarted replica with a slow disk confirmed puts for up to 4.5 s while `/readyz` said that there was no leader.

**Cause.** The batcher forwards requests while its replica reads its disk. [The first fix](readyz-said-503-while-every-request-was-served.md) covered only a replica that had started.

**Fix.** A starting replica is ready if a majority takes requests and has a leader.

**Test.** `TestStartingReplicaIsReadyIfItCanForwardToAMajorityWithALeader`.

**Still open.** An independent tester still saw up to three puts confirmed between two answers of 503, within 0.05 s. The likely cause is that a replica
forwards to the first peer that it hears, before it has heard a majority. That [has since been mended](a-starting-replica-confirmed-writes-before-it-was-ready.md).
