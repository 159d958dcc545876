# Attempts on the rule for stale keys

2027-01-09

An independent tester, a model, tried to break "[no call wins by a stale key](../clients/no-call-wins-by-a-stale-key.md)", and read the split of the batcher into `batcher` and `local`.

## Finds

| what happened | outcome |
| --- | --- |
| [Node's election won by a stale key, and during the grace](../bugs/nodes-election-escaped-the-rules-for-locks.md). Its test sent clientv3's requests. | Mended. |
| [Observers named a key that had been refused](../bugs/observers-named-a-candidate-that-had-been-refused.md). | Mended. |
| [C gave up a lock early](../bugs/c-gave-up-a-lock-before-its-wait-was-over.md). | Mended. |
| Observers can name a silent key that came back. Such a key blocks its lock while its lease is renewed. A holder that misses its refusal and calls again loses its lock. | [No fix](../impossible/know-who-held-a-lock-in-lost-writes.md). Each has an expected failure and a row. |
| A candidate that puts its key just as an epoch opens can be named too soon. | Still open. No comparison can tie that put to an epoch, and a watch would show a key that is taken back. |

## Recorded contention

Three runs had three or five replicas as separate processes, and 20 faults: 4 blackouts, 3 pairs of them, 7 on old disks, 4 restores, and 2 resets with a majority wiped.
The first was before the fixes. In the second, clientv3 and the gRPC services kept one lease for all their holds.

Each run had ten locks, with a TTL of 10 s. One was shared by clientv3's mutex and election, the Lock and Election services, etcd's JSON, `etcdctl lock`, the Go client, `keelhaul lock`, Python and C.
Node's election had one to itself. A holder wrote down the time about every 0.1 s. It kept its lock through a fault and for 15 s after it, unless its library said that the lease had ended.

In 16,287 holds no token failed to rise, and every lock changed hands after every fault. The tokens of `etcdctl` were not recorded.
Ten holds overlapped with another. In each, `etcdctl lock` ran its command on after a loss. It never looks at its session while the command runs, and the manual now says so.

These runs did not show the first find, which came from reading the client.

## What else held

- Patroni kept its primary through a blackout of three replicas, and failed over afterwards in 18 s, with a TTL of 20 s. That was one run.
- The race detector found nothing in the short tests of the locks, the batcher or the Go client.
- The deleted tests were all of the promise that is withdrawn, or have successors as strict. The exception was the new test for Node.
- The batcher's split has one order of mutexes, and registers a batch before a reply can end it. Every old test is still there and as strict. What a timeout leaves behind in `local` had no test, and now has one.

## Not tried

Partitions, paused clients, wrong clocks, nine replicas, TLS and rights, and Node's election beside other clients. Observers and registrations were tried only in one process, on a simulated clock.
