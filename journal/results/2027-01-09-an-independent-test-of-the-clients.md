# An independent test of the clients

2027-01-09, at `21e03fb`. An independent tester, a model that wrote none of this code, read the clients, the HTTP API and the gRPC loop, and tried to break their promises.
Everything below ran on the unchanged programs, as separate processes on three busy cores. **It found eight faults.** Two lose a controller's readings, and none loses a confirmed write without a new epoch.

## Finds

Each was repeated, and each passed with its trigger left out.

| | what happens | cause | runs |
| --- | --- | --- | --- |
| 1 | **A restore beside a running example controller loses readings for good.** Of 1,500, about 1,190 were counted, and `last_sequence` said 1,500. | The group takes any higher sequence, so the next write hides how far back the producer went. | Python 2 of 2, C 2 of 2, Go 2 of 3 |
| 2 | One flipped bit in a reply's seal or group header fails every later call in Python and C. One in the status, from 504 to 404, makes **a write that applies count as refused.** Shown in plain text. | The digest covers only the body. | 2 of 2 in each |
| 3 | **`may_have_lost` calls a lost write safe,** if the client was off during the epoch that lost it. | It vouches for stamps that are older than its records. | 2 of 2 in Python and Go |
| 4 | A numbered write that is refused as `fenced` counts in `last_sequence`, so **a paused controller skips a reading.** | A failed fence uses the sequence. HTTP.md says so, but the guide and the clients say that nothing changed. | 2 of 2 in Python |
| 5 | After a restore, the HTTP API's fence passes both an ended hold and the present one. | It tests that the key exists, and not that it is first. The Go client was known to do likewise. | 2 of 2 in Python |
| 6 | For one TTL after a blackout, `held: false` keeps no place in the queue. | The call waits before it joins. | 2 of 2 |
| 7 | With no fault, a C watch that cannot keep up, and whose callback makes a call, **keeps a new setpoint and a lost lock from being reported.** `kh_poll` does not return. | Each nested call refills the buffer that the watch is emptying. | 2 of 2 |
| 8 | A numbered write of 600 KB never leaves one paused replica, so its outcome is unknown. | Its first attempt may take longer than the whole call. | 2 of 2 in Python |

The Go client at `776f9d9` shows the third too. The others are in interfaces that it lacks.

## The load

Two clients each of Python, C, Go and clientv3 ran for 17 minutes in five runs. One run had nine replicas, and the rest five. Two used TLS with prefix rights, and one had 145 MB of state.
The 191 faults were kills, stops, pauses of replicas and clients, blocked ports, reset connections, boots and 13 blackouts.

| recorded | count |
| --- | --- |
| puts: confirmed, unknown, refused | 60,012; 10,072; 143 |
| answers to numbered writes | 76,095 |
| gets and lists | 63,211 |
| watch events | 506,747 |
| last known values | 44,000 |
| holds of one lock; fenced writes | 2,676; 2,505 |
| reads of a leased key | 6,042 |

The tester's own checker caught each of six planted answers, in two records: a stale read, a refused put that applied, a dropped event, a wrong sum, a lower token and a false last known value.

It raised six alarms on the real records. Five were C clients that were far behind in a watch or were not told of an epoch, which led to the seventh find. A run without calls in the callback had none.
The sixth was the checker's mistake: a follower had read a put of unknown outcome, which a blackout had kept from every watch.

## What else held

- Prefix rights, in 1,500 nested transactions, 256 watch ranges and 256 lists.
- Python's watch, follower, lock and notice of epochs, across three restores, a wiped majority and old disks. Its seal opened an epoch after a silent rollback.
- gRPC's C core, with gzip, messages of up to 1.4 MB, cancelled calls, small windows and a stalled watch.
- Keys of 128 KiB, arbitrary bytes, and a change of 25,600 keys.

## Leads

These come from reading, and were not run.

- Any epoch that loses writes should cause the first find.
- In Go a duplicate's `Stamp` is the present one, so `MayHaveLost` could vouch for a write whose key a salvage lost.
- A numbered write with a lease or a fence gets `sequence_reused` if it is repeated with a new one after a reboot.
- A watch in Python or C seems to wait for ever if another group takes over its addresses.
- A damaged status can raise `KeyError` in Python, which would end a lease's thread with no `on_lost`.

Not tried: `Router`, the follower's file, audit trails, roles, changes of members, overload, leases in a quiet group, and corruption of a replica's memory.
