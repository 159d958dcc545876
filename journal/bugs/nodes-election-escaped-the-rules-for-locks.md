# Node's election escaped the rules for locks

2027-01-09

**How it showed.** A tester had a candidate of Node's etcd3 wait through a blackout. It was elected by its stale key. Nor did a new candidate wait out the grace.
So after old disks an election could have two leaders, the second with the lower token.

**Cause.** That client's reads of a queue begin at `NAME/\0`, where clientv3's begin at `NAME/`, so they were not recognised. The test for Node sent clientv3's read.
Its transaction has the lease in decimal, and was not recognised either.

**Fix.** Both forms count. A key in decimal bears no note, since that would change what a restore does in old logs. It needs none to get to the back: each campaign takes a new lease.

**Test.** `TestACandidateOfNodeIsNotElectedByAKeyFromBeforeABlackout` has the real client. `TestACandidateOfNodeDoesNotWinByAStaleKey` and `TestACandidateOfNodeWaitsOutTheGrace` send its requests.

**Cost.** After any blackout, Node's waiting candidates must campaign again. A transaction that registers a new key under its lease in decimal waits one TTL, as one in hex does.
