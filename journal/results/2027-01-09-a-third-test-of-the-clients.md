# A third test of the clients

2027-01-09, at `3aab954`. An independent tester of the clients, a model, read the clients and the front end, and tested the unchanged programs as separate processes on three shared cores.
**It found nine faults.** Two give a lock two holders, and two are lasting wrong answers after one flipped bit. Its recorded loads had no wrong answer.

## Finds

Each was repeated, and passed with its trigger left out. They ran on three replicas, and the fifth also on nine.

| | what happens | cause | runs |
| --- | --- | --- | --- |
| 1 | **A candidate of clientv3's wins 0.01 s after an epoch has lost its key,** beside the forgotten leader, and later beside the next. It takes a read for older keys that is delayed past the epoch. If its own earlier key came back, it waits behind that instead. | `tryAwait` answers as usual if the caller's key is missing. | 2 of 2 each: a restore, old disks, and its own key |
| 2 | **A holder in Go whose writes are throttled is not told that its key was deleted.** `Err` was nil after 30 s, with a TTL of 6 s. | With 1,024 refused calls, the check after each renewal gets `ErrBusy`, which is dropped. | 2 of 2 |
| 3 | Python loses locks while their name is over its budget for reads: 9 of 12 in 40 s, and no plain lease. | A renewal's fence is checked by an ordinary read. | 2 of 2 |
| 4 | Python's watch gives the same `Change` whether one revision puts and then deletes a key, or the reverse. | It splits the events into two lists. | 4 of 4 |
| 5 | On a flapping link, Python's `on_lost` comes 1.5 s after the next holder has begun. `remaining` is right. | Each step of an attempt gets the whole timeout anew. | 3 of 3 |
| 6 | After a restore and `last_sequence`, a repeat of the highest sequence skips the lost ones with no refusal. | Any sequence up to the highest passes for going back. | 2 of 2 in Python |
| 7 | **After one flipped bit, a replica gives Python and C a wrong value under a valid digest:** `C:\temp\new` has a tab and a line feed. Another bit ends a Python follower's thread. Neither was healed in 35 s. | Both copies of a reply use the JSON library's table of escapes, which nothing probes. | 2 of 2 for each bit; C once |
| 8 | **After one flipped bit, a replica confirms unlocks by name and lease that release nothing.** It was not healed in 35 s. | Nothing checks the regular expressions of package `queue`. | 2 of 2 |
| 9 | MemberList gives a flipped URL for up to a second. | Both copies of the reply have one unchecked source. | 2 of 2 |

The flips were aimed. An earlier control of the third, with a TTL of 3 s and a second group on its cores, also lost its lock.

## The loads

The tester's own load had six kinds of client on twelve locks: Go, clientv3's mutex and election, Lock, Campaign and the HTTP API. Observers and leases that ran out went beside them.
Six runs took about 20 minutes on three, five and nine replicas. They had 42 restores, 47 returns of all disks to an earlier time, 22 blackouts, and 44 kills, pauses and cuts.
Its checker caught an overlap, a lower token and an early end of a lease that were planted in each run. In the one run without epochs it also judged observers, and caught a planted gap. This load never hit the first find.

[Two earlier loads](2027-01-09-second-test-of-the-clients.md) ran again, through 121 faults. Their checkers caught all 14 planted errors.

| recorded | count |
| --- | --- |
| holds of a lock; leases that ran out | 10,211; 1,062 |
| answers checked against a model of the keys | 82,586 |
| watches beside them; their events | 1,083; 228,077 |
| Python, C, Go and clientv3 under TLS: confirmed puts, numbered writes, events | 7,539; 9,341; 62,624 |

## What else held

- The Go client: 67,290 adds through 3,800 flips on the wire, 150 busy clients closed under the race detector, its limits on calls, retries in a session, and `Router`.
- clientv3's STM, priority queue and mirror, RangeStream, and 4,062 numbered transactions, all with gzip, through 25 faults.
- Reads, hashes and 167 watches while leases of 75,000 keys ended, once with all replicas killed meanwhile.
- 190 flips in half-received requests, idle watches and waiting campaigns. Each did no harm, or ended its call.
- 2,185 flips in static tables, but for those of the seventh find.
- Prefix rights, in 1,500 nested transactions and 256 watch ranges, and a role that was narrowed under an open watch.

## Leads

Seen in one run:

- Of about 4,500 odd requests in JSON, errors of Unlock, Proclaim and Resign had etcd's words but other codes. Two malformed requests that etcd lets pass were refused.
- A pause of two of nine replicas for 3 s cost 3 of 144 Python leases of 2 or 3 s, and none of 5 or 10 s.
- Deleting a key that ends in a slash and twelve hexadecimal digits, as a MAC address does, takes a loop with no bound. With 1,000 clients it took 2.2 s, against 0.5 s for another key.

From reading:

- If the error for an election's stale first read is lost, clientv3's repeat may win with its old token.
- A flip that makes an error's code zero should give status 200 in JSON.
- A fence does not demand the head of the queue for a Campaign key whose lease has a short, chosen ID.
- Python and C never leave a replica that says `busy`.

Not tried: clocks' steps, how late leases end, unaimed flips in memory, verdicts on lost writes, changes of members, and etcd's clients in other languages.
