# Attempts on floods, shared links and many watches

2027-01-10, at `4f50cfb5`. A tester, a model that wrote none of the code, tried the clients and gateways for about 45 minutes. The programs were unchanged, and ran as separate processes under TLS, on four cores of a busy machine.
The kernel narrowed links, with a queue of 200 ms, and relays added distance. Groups had three replicas unless said otherwise.

**No confirmed write was lost or applied twice, and no watch skipped a change.** There were five finds. Three need no fault, and in two of those a lease that its client kept renewing ended.
The first is new since `b4ced4d7`. The causes come from reading the code, and none was confirmed by a patch.

## Finds

### 1. An overload of costly reads costs others their locks and leases

Renewals are promised to go first, and a flood to be refused before others. 4,000 callers of clientv3 asked for the latest key of a prefix, and waited 0.2 to 0.5 s after each failure.
Six controllers, with certificates of their own, each held a lease and a lock in Python, and a `keelhaul lock`. Each TTL was 10 s, and the flood lasted 20 to 25 s.

| replicas | now | `b4ced4d7` |
| --- | --- | --- |
| share one core; 20,000 keys | 3 to 6 of Python's locks were lost, in 4 of 4 runs. In one, three leases ended with their keys, and three commands lost their locks. | nothing lost in 3 runs |
| the same, behind a gateway | all six of Python's locks, in 2 of 2 | nothing in 2 |
| a core each; 100,000 keys; twenty readers' names | three locks directly, and one behind a gateway, in a run each | nothing in one, directly |

Nothing was lost with one reader. With a core each, nothing was lost under one reader's name, with 500 to 1,000 callers, or in three runs of four with 20,000 keys. Holders were told of each loss.
Behind a gateway no reader got `too many requests`, where the earlier release said that over 120,000 times. A third as many reads were answered.

*Cause:* any number of calls may wait until a queue has stood, so a minute's worth of reads gets in. Entries overtake reads only between batches of 128, whatever those cost. A lock's renewal in HTTP also ends with an ordinary read of its fence.

*Proposed rule:* that read is as urgent as its renewal, and a batch of reads is cut by its work.

### 2. Watches that come and go block a gateway's thin link

Whatever is over 1 KiB is promised to cross in slices, so that no client ends another's lease. A gateway on 128 kbit/s had thousands of quiet watches of single keys, and one more that opened and closed every 2 s.

| watches | another client, in 45 s |
| --- | --- |
| 7,500 to 12,000 | lost its lease and its lock of 5 s in 3 of 3 runs, and a tenth of its small puts |
| 8,000 | kept those of 10 s in 2 of 2, but three or four puts failed |
| 3,000 | waited up to 1.8 s for a put |
| 8,000, and none that comes and goes | noticed nothing, in 2 of 2 |

`b4ced4d7` does the same. *Cause:* once any watch has ended, the gateway sends its whole list of watched keys again every 5 s. That is up to 64 KiB, and it does not go in slices.

*Proposed rule:* it goes in slices, and only when much of it is out of date.

### 3. An orderly stop of a follower still costs plain writes

A rolling restart is promised to cost no request. Eight threads of Python put without a sequence, 100 ms from the group, and their replica got SIGTERM five times.
Of 846 direct writes, 23 ended with an unknown outcome, and so did 36 of 815 through a gateway. None had applied. When the other follower was stopped, none of 2,224 failed.

*Cause:* sockets close 50 ms after the last write in hand, whatever is on its way. A gateway is not told that its replica is stopping, and repeats refused writes there until the link breaks.

*Proposed rule:* a replica says that it is stopping, and goes on refusing for a round trip or two.

### 4. After a move, many watches behind a thin link are a minute late

A gateway's move is promised to delay clients by under a second. Watches of single keys got five tiny changes a second in all. Each row is one run, and every event came in the end.

| watches | link | fault | the latest change, s |
| --- | --- | --- | --- |
| 8,000 | 128 kbit/s | none | 0.03 |
| 2,000 | 128 kbit/s | its replica is killed | 5.8 |
| 8,000 | 128 kbit/s | its replica gets SIGTERM | 50 |
| 5,000; 12,000 | 128 kbit/s | a cut of 1.5 s | 31; 70 |
| 15,000 | 1 Mbit/s | SIGTERM | 2.6 |

*Cause:* a gap leaves every watch behind, and each read of history names all their keys, in up to 256 KiB. *Proposed rule:* the replica reads the gap through the filter that it already has.

### 5. One change jams a link that followers in Python or C share

The manual says that a slow path needs no setting. Fifty followers of one key shared 128 kbit/s with no gateway, and used 30% of it. The key was written once, and the link then stayed full in both directions.

| followers | lack the new value |
| --- | --- |
| 50 in Python, two runs | 39 after 60 s; 26 after 110 s |
| 50 in C | 32 after 60 s |
| 100 in Python, on 256 kbit/s | 59 after 60 s |
| 50 in Python, at `b4ced4d7` | 37 after 60 s |
| 30 in Python | none after 30 s |
| 50 behind a gateway, or on 256 kbit/s | none after 10 s |

A rolling restart has a like effect: 30 controllers with leases of 10 s, on 256 kbit/s, lost 13 and 2 of them in two runs, and none without it.

*Cause:* all read the key at once, which takes the link 3 s. After 1 s each drops its connection and its watch, and begins full handshakes elsewhere. Those time out too, and alone keep the link full.

*Proposed rule:* a read keeps its first attempt open, as a renewal does, and a client backs off across calls when every replica is silent.

## What held

A new checker followed each key's versions, previous values and notices of progress in clientv3, and compared them with every confirmed put. It was not tried with planted faults.

| run | faults | confirmed puts | wrong or missing |
| --- | --- | --- | --- |
| 10,000 watches at two gateways | 11 | 49,989 | 0 |
| 12,000 watches at five replicas | 23 | 53,726 | 0 |
| 3,000 watches at two gateways, 300 ms away | 21 | 26,919 | 0 |

- An earlier tester's mixed load of Python, C, Go and clientv3 ran for 120 s under faults: 26,540 changes, 343 holds of locks, and no wrong answer.
- Ranges, history and one deletion's events of 63 MB, values of 1.5 MB and a key of 128 KiB passed directly, through a gateway, and through one 600 ms away.
- Floods of puts of 100 bytes, 15 KB and 1 MB cost no lease or lock, directly or through a gateway.
- Four clients were revoked while their writes of 100 KB crossed a thin link. None of the writes applied.
- In rolling restarts with 20,000 plain writes, every confirmed one was there afterwards.

## Leads

- At a gateway 600 ms away, changes were 4.5 s late after SIGTERM of its replica (2.7 s at `b4ced4d7`), and 8 s after a pause. With a fault every 4 s, 3,000 watches at 300 ms got almost nothing for 40 s. The cores were busy.
- A gateway whose group is overloaded by reads changes replica about every 1.3 s, and sends its reads again each time. `b4ced4d7` does too.
- A deletion that would return 63 MB is refused. By the manual's four for each byte returned, it is just within the 256 MiB.
- A replica that said `serving` refused first calls as `starting`, twice.
- Python crashed once as it exited with 80 clients open and in mid-handshake.
- Sixty contenders for locks on one clientv3 connection got about 80 holds a second in all, in both releases.

Not tried: nine replicas, blackouts beside these floods, Go followers on a shared link, C's locks in find 1, lossy links, and proxies.
