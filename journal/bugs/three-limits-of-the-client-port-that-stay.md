# Three limits of the client port that stay

2027-01-06

**How it showed.** Independent testers found each of these. All are among [the known issues](../../README.md#known-issues).

1. A stock client's 2,000 quiet watches took 30 s to come back after a broken connection.
2. Clients' connections can take a replica about 1.5 GB past its bound on memory.
3. Clients that together wait for over 128 MiB of responses can evict each other's sessions.

**Cause.** The first: each creation takes a read by a majority, which waits behind the last watch's read of history, and clientv3 sends one at a time.
The second: the default `connection_memory` has room for 20,000 controllers on one replica, and the bound has not. The third: a session has no clock, so age and size are all that eviction can go by.

**Fix.** None yet. These were thought through, and not built:

1. Without that read, a new watch's header could be below an index that its client has seen. The wait behind reads of history [has since been mended](watches-that-resumed-in-turn-each-read-the-history.md).
2. A default that fits the bound has room for a few thousand controllers. Four replicas' clients moving to the other five would then be cut off, just when the group is weakest. A controller would have to cost several times less than gRPC's 40 to 56 KiB.
3. Sessions that expire, or a refusal in place of an eviction, change what an entry does. Replicas of two versions would disagree during an upgrade. A replica cannot refuse such a write beforehand, since the size of its response is not known.

**Test.** `TestKnownBugWatchesThatResumeInTurnEachWaitForTheGroup`, `TestKnownBugClientsCanPassTheBoundOnMemory` and `TestKnownBugLargeResponsesOfManyClientsEvictEachOther`.
