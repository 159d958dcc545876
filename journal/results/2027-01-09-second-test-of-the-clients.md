# A second test of the clients

2027-01-09, at `5f26434`. An independent tester of the clients, a model, read the three clients and the APIs, and tested the unchanged programs as separate processes on three shared cores.
**It found six faults,** five of them in the clients for Python and C. Its recorded loads had no wrong answer.

## Finds

Each was repeated, and passed with its trigger left out.

| | what happens | cause | runs |
| --- | --- | --- | --- |
| 1 | **After a pause of 0.3 s, a replica runs a put to an audited key whose client has hung up.** It undoes a later, confirmed put. | The write is submitted again with its label, but without its sender, so nobody looks whether the client still waits. | 10 of 10 aimed, and 0 with no trail. Unaimed, 18 of 40, against 3 in the window that LIMITS.md admits |
| 2 | `kh_list` fails on 1,000 binary values of 52 KB. | In base64 the page passes the client's 64 MiB. | 2 of 2 |
| 3 | **A holder that is cut off gets `on_lost` 4 s after the next holder has begun,** if it knows the replicas by name and a look-up fails after 10 s. | The callback waits for the look-up. | 2 of 2 in Python and in C |
| 4 | C never reaches a sound group of nine if a look-up takes 5 s, or under TLS if a round trip takes 0.6 s. | An attempt has 1 s to connect. That doubles only after all nine, and each call starts afresh. | 2 of 2 each |
| 5 | **`cert renew` and then `cert revoke --old` cost Python and C their locks,** up to 9 of 10 with a TTL of 3 s, and fail their calls. | They keep the connection of the old certificate, and take its `revoked` as final. | C 5 of 5, Python 4 of 5, Go 0 of 5 |
| 6 | After a restore, 12 readings count as 7, if the controller has not written since its start and its `on_epoch` reads `last_sequence`. | Only a write sets the guard that outlives that read. | 2 of 2 in Python |

A preloaded `getaddrinfo` stood in for the resolver, and a relay for the link.

## The loads

The first sent random reads of the present and the past, puts, deletions, nested transactions, leases and compactions, by gRPC and JSON, beside watches in three APIs.
Its checker builds every revision from the history, runs each answered request again on that, and compares the reply and the events.
Four runs took 12.5 minutes on three, five and nine replicas. Two had 86 MB of other keys, and two an audit trail.
The 150 faults were kills, stops, pauses, cut links, boots, wiped and overwritten files, two changes of members and 12 blackouts.

| recorded | count |
| --- | --- |
| answers about keys; about leases | 173,469; 4,464 |
| revisions | 111,450 |
| watches; their events | 2,494; 533,793 |
| adds in Go: confirmed, unknown | 18,649; 10,467 |
| audit records | 88,040 |

In each run the checker caught four planted errors: a wrong previous value, a refusal of a put that had applied, a stale revision and a dropped event.

The second was [an earlier tester's](2027-01-09-an-independent-test-of-the-clients.md) load of Python, C, Go and clientv3. It ran twice under TLS through 68 faults, once with audit trails and changes of members.
It recorded 33,995 confirmed puts, 43,322 answers to numbered writes, 299,590 events and 1,253 holds of a lock. Its checker caught six planted errors.

## What else held

- `Router`, in 9,000 nested transactions over three groups and 30 tables of routes.
- Prefix rights, in 1,500 nested transactions, 256 watch ranges and 256 lists.
- `test/differential` against etcd: 20,000 requests with a new seed, and locks and elections.
- Python's follower believed none of 248 flips in its file.

## Leads

Seen once:

- Ten seconds after a blackout, the first `lock(wait=0)` with a TTL of 3 s said that a free lock was "held by another". The wait counts from the epoch's first lease.
- A numbered put that is repeated with a new lease, as after a reboot, gets `sequence_reused`.

From reading:

- By the first find, an abandoned Lock on an audited prefix should take the lock for nobody.
- A renewed certificate's wider rights should not reach a client until its connection breaks.
- A page of `list` can have 64 MiB, and Python and C cannot ask for less, so a thin link should time out.
- In Python and C each silent replica costs a renewal a second, so two in a row should end a lease of 3 s.
- Renewals in Go count against `MaxInFlight`.

Not tried: corruption of memory, locks across restores, overload, roles, history that trims itself, and Observe under faults.
