# Attempts on the clients, over thin and far links

An independent tester, a model, tried the clients and connectors of `b4ced4d7` for about 40 minutes. The programs were unchanged, and ran as separate processes under TLS, on three cores that other work shared at times.

**No confirmed write was lost or doubled, and no two holds of a lock overlapped.** Six faults were found, none of which needs a machine to fail while it shows. Two are wrong answers.
In the other four, the clients for Python and C hang or lose a lease on a slow link. The causes come from reading the code: none was confirmed by a patch.

## Finds

### 1. A numbered write never gets through a thin link

The manual tells a producer to repeat a write until it is answered, and says that a slow path needs no setting. The test sent one `put_many` of 1,000 readings, 95 KB, at 128 kbit/s.

| | with a sequence, for 120 s | without one |
| --- | --- | --- |
| Python, nine replicas | 11 of 11 calls unknown; never applied; 2 MB sent | answered in 6.0 s (three replicas) |
| C, three replicas | 12 of 12 unknown; never applied; its lease was lost | answered in 7 s |

Single puts of 40 and 60 KB failed too, in 8 of 8 calls of Python's and 6 of 6 of C's. Go's took 2.6 and 3.9 s. Writes of 30 KB, and the 1,000 readings with shorter values, passed at the third or fourth call.
Python's calls took up to 12.5 s, though 10 are promised.

*Cause:* an attempt that may be repeated gets 1 s, and 1 s more for each 64 KB. A body that is still leaving the kernel counts as the replica's silence. The closed socket goes on sending beside the next copy, so each copy is slower than the last.

*Proposed rule:* bytes that leave are life, and an attempt that is given up is reset.

### 2. A watch never gets its snapshot on a very thin link

A watch is promised to begin with a snapshot. For 6,000 keys at 64 kbit/s, Python had nothing after 150 to 200 s in 3 of 3 runs, and C in 2 of 2. There was no error, and the link stayed full. A bare HTTP client had it all in 75 s.
At 128 kbit/s both passed. Twenty clients that shared 1 Mbit/s all got through, but fetched 14 MB for 8 MB.

*Cause:* silence is judged on decrypted bytes, and a TLS record of 16 KB takes longer than the 1.2 s allowed. Patience doubles until the first line of 256 KiB arrives. That line resets it, so the second fails, and the snapshot begins again.

*Proposed rule:* bytes at the socket are life, and only a whole state or change resets the patience.

### 3. Behind a far gateway, a waiter never gets its lock

A gateway's port is promised to behave as a replica's, and the manual calls a round trip of 600 ms fine. The group had been through one harmless blackout, whose grace was over. A near client held the lock for 5 s, and a far one waited with the default TTL.

| far client | got the lock, and kept it for 6 s |
| --- | --- |
| Python, and C, through two gateways | 0 of 8 each: unavailable after 16 to 18 s |
| Python at replicas over the same path | 4 of 4 |
| `keelhaul lock` through the gateways | 4 of 4 |
| Python through the gateways, with no blackout before | 4 of 4 |
| Python through gateways at 20 and at 400 ms | 3 of 3 each; at 400 ms up to 8 s late |
| no blackout, a free lock, and the TTL of 5 s that the dispatcher's example has | Python 1 of 4, C 2 of 4 |

With the TTL of 3 s from the controller's example, Python's `lock` returned with no time remaining in 6 of 6 tries. Clients were told of each loss.

*Cause:* the gateway runs the queue's steps itself, and each crosses the link. From the first blackout on, a winning poll needs seven, or 4.2 s. The clients allow 3.3 s, and then begin all seven again at the other gateway.
Short leases are lost since their time counts from when the winning poll was sent, and a fenced renewal takes two more crossings.

*Proposed rule:* a poll and a fenced renewal each cross once, and a winner renews at once.

### 4. A slow spell costs a renewed lease

The clients promise to renew leases, and to learn a slow path. Relays raised the round trip from 40 ms to 1.2 s for 20 s, and lost no byte. The leases were of 10 s.

| | leases lost |
| --- | --- |
| three replicas, three runs | Python 9 of 9, C 9 of 9 |
| nine replicas, two runs | Python 2 of 6, C 3 of 6 |
| nine replicas, one run at 1.5 s | 3 of 3 each |
| `keelhaul lock`, and a bare HTTP client, in the same runs | 0 of 6 each |
| no slow spell | 0 of 12 |

A client's own download can cause such a spell. At 256 kbit/s with a queue of 1 to 2 s, a snapshot cost Python its lease in 5 of 12 runs, and C in 1 of 6. Busy cores may have had a part in those.

*Cause:* after 1 s a renewal closes its warm connection, whose answer is about to come. Each later try needs a new connection, and is dropped as soon. Go keeps its first attempt open.

*Proposed rule:* a renewal's attempts stay open until its deadline, and the first answer counts.

### 5. A limited gateway calls a live lease ended

A client with all rights may inspect, renew and revoke any lease, and a gateway is promised to deny what it may not pass on. Through a gateway with limited prefixes, such a client saw a device's key on its lease.
But TimeToLive gave -1, Leases was empty, and renewal and revocation gave `lease_ended`, while the key stayed. That showed in 2 of 2 runs. A gateway with all rights answered truly. An earlier tester had noted this from reading.

*Cause:* `relayWithin` in `internal/frontend/access/gateway.go` makes the client a limited owner, which finds no other's lease.

### 6. Go's `Router` writes against a guard in another group

A `Router` promises to refuse a request that spans groups. `Put("north/switch", …).Fenced(Missing("south/crew-at-work"))` returned no error and wrote, though that key existed in the other group. That showed in 2 of 2 runs.
The same condition in an `If` was refused.

*Cause:* `addOp` in `client/router.go` does not look at the fence, so the write's own group judges it.

## What held

**Short-lived watches, with a new checker.** Five replicas and two gateways, one of them limited, served clientv3, the Go client and the HTTP API. Watches of random keys, prefixes and ranges were opened and closed all the time, some with filters or past starts.
Each was compared with the final history, and that with every confirmed put. Reads were checked for their values and for staleness.

| | near gateways, 150 s | gateways at 200 ms, 200 s |
| --- | --- | --- |
| faults: kills, stops, pauses and cuts of replicas; kills and pauses of gateways | 37 | 44 |
| confirmed writes; reads | 24,777; 14,240 | 12,788; 7,564 |
| watches; events compared | 2,672; 19,763 | 2,991; 8,655 |
| wrong | 0 | 0 |

With revisions taken out of the history on purpose, the checker raised 51 alarms.

**An earlier tester's mixed load,** of Python, C, Go and clientv3, with new seeds:

| faults | changes | holds of locks | wrong answers |
| --- | --- | --- | --- |
| kills, pauses and cuts of replicas, gateways and clients, for 120 s | 58,024 | 539 | 0 |
| 20 kills, pauses and blackouts, 8 of them blackouts | 34,107 | 234 | 34 |

The checker prints 30 of those 34. All 30 are a known fault: after a blackout, `leader` names nobody while a Go client holds the lock.

**Aimed tries that passed:**

- A client's own leases, locks, fences and producers, begun by one path and used by another: 18 combinations of a replica, a full gateway and a limited one, with all rights and with few.
- A fenced, numbered `put_many` of 1,000 keys with 1,000 conditions, and a value of 1,572,000 bytes, by each path.
- Ten locks and ten leases of 5 s in Python, beside a flood that the group could not serve, twice. The generator was at its limit, so the overload may have been shallow.
- 27 forks of a Python client under load: children read rightly, held no lock, and the counter was exact.

## Not tried

etcd's JSON beyond a few calls on leases, Node and Patroni, steps of the clock, certificates that expire, restores, and lossy links. The everyday commands were mostly only read.
The kernel had no `netem`, so delay came from relays. It refused a change of congestion control, so every thin link ran BBR, which keeps queues short.

## Leads

- A group that takes over 1 s for each write, as on slow disks, should end leases of Python and C as in find 4. Only read.
- A new Python client that had not learnt a far gateway's path failed to get even a free lock in 2 of 4 runs, both on busy cores.
- At replicas 600 ms away, Python lost a lock with a TTL of 3 s in 6 of 6 tries. By reading, it discards a renewal that is in flight when it wins, and does not wake to send another.
- The check of a lock's fence after an HTTP renewal is an ordinary read, which an overload may refuse. The tries above did not show it.
- Through a limited gateway, `producer/list` should be cut short for a client with all rights, as in find 5. Only read.
- A `put_many` of 1,572,000 bytes of keys and values is refused, though the controllers' manual allows 1.5 MiB. The limit counts the encoding too.
- In Go, `CompareAndSwap(…).WithLease(…)` should drop the lease in silence, where Python and C obey it. Only read.
