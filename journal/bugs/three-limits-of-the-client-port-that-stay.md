# Three limits of the client port that stay

2027-01-06

**How it showed.** Independent testers found each of these. All are among [the known issues](../../docs/LIMITS.md).

1. A stock client's 2,000 quiet watches took 30 s to come back after a broken connection.
2. Clients' connections can take a replica about 1.5 GB past its bound on memory.
3. Clients that together wait for over 128 MiB of responses can evict each other's sessions.

**Cause.** The first: each creation takes a read by a majority, which waits behind the last watch's read of history, and clientv3 sends one at a time.
The second: the default `connection_memory` has room for 20,000 controllers on one replica, and the bound has not. The third: a session has no clock, so age and size are all that eviction can go by.

**Fix.** All three were tried, and not kept. The first has [a page of its own](watches-that-resume-in-turn-each-read-the-history.md).

*A default that fits the bound.* These are single runs of one replica, on three cores of one busy machine. The attack is 64,000 idle streams. Each controller is a clientv3 in
plain text, with a lease of 10 s and a watch.

| `connection_memory` | peak under the attack, of 512 MiB | controllers | had no lease after 2 s | lost their lease | connections closed |
| --- | --- | --- | --- | --- | --- |
| 1 GiB | 1,243 | 4,000 | 0 | 0 | 0 |
| 256 MiB | 367 | 4,000 | 0 | 0 | 0 |
| 256 MiB | | 6,000 | 1,659 | 17 | 14,007 |
| 192 MiB | 288 | 4,000 | 753 | 4 | 5,869 |

With 256 MiB each attack of `TestMemoryUnderAttack` alone also stayed within the bound, by 92 MiB at least. But 4,000 is only just a fifth of 20,000 controllers, if they are spread
evenly and use no TLS. And clientv3 connects to every replica that it is given: 20,000 idle connections take 350 MiB, or 700 with TLS. So that default would cost honest clients their
leases, which is worse. A limit on the streams of one connection or name would not hold the bound either, since an attacker can look exactly like a crowd that shares a certificate.

*A refusal in place of an eviction.* A write whose large response did not fit among the sessions was rolled back, and refused as busy. The known bug's test then passed. But five clients that
never came back shut a new client's large writes out for good, since sessions do not expire. And it changes what an entry does: the same nine writes ended at index 12 with the present rule, and
at 8 with the new. Two programs would disagree during an upgrade, and a replay of an older log would undo confirmed writes. An unknown outcome is the lesser harm. A cure needs
a new format, with sessions that expire. A replica cannot refuse such a write beforehand, since the size of its response is not known.

**Test.** `TestKnownBugWatchesThatResumeInTurnEachWaitForTheGroup`, `TestKnownBugClientsCanPassTheBoundOnMemory` and `TestKnownBugLargeResponsesOfManyClientsEvictEachOther`.

*Since then.* In plain text, 19,000 controllers with a lease and a watch each took one replica to 428 MiB. Idle watch streams took it to 238 MiB with 16,000, 407 with 32,000, and 635 at the default's limit.
A limit of some 35,000 streams for a name would hold that one attack within the bound. We did not add it: a name may have 40,000 watches, each a stream with Keelhaul's client, and an attacker could add connections.
A cure needs watches that have no goroutines while they are idle, in HTTP/1.1 too.
