# Attempts on the core, with a record of clients' requests

2027-01-10

A tester of the core, a model that wrote none of the code, tried `b4ced4d7` for about an hour. Every group was unchanged programs, as separate processes on three shared cores, so the times are rough.

No confirmed write was lost unannounced, and no answer had a wrong value. Two bugs were found. Both make small reads fail and slow the whole group, because a count falls back from the index to a visit of every key.

## Found

Both use a prefix of 600,000 keys of 1 KB, and etcd's Range of it with a limit of 1, which takes 3 ms.

### After a restart, small reads keep the group slow for minutes

It breaks the promises of service within 30 s, and that a range with a limit costs only what it returns. The manual admits only "some seconds" of visits.

Three replicas served twelve readers, each ten times a second, and three writers. All replicas were killed and started again. All said `serving` within 20 s.

| | reads answered in a second | median read | median put |
| --- | --- | --- | --- |
| before | 115 | 3 ms | 5 ms |
| from 10 s to about 280 s after | about 5; a quarter of the calls fail | 1.1 to 2.3 s | 550 ms |
| control: HTTP's `list`, which has no count, from 10 s after | 116 | 2 ms | 5 ms |

That run shared its cores with CI. Another, on quiet cores, was stopped at 150 s with no recovery. With one replica restarted, the group's reads were down by that replica's third until the run ended at 40 s.

A client with prefixes fares worse. For about 12 s after each of 3 starts of a group of one, its read got `ResourceExhausted`, "narrow its range or set a limit". Without a restart all 84 were answered.

**Cause.** A load leaves every chunk uncounted until the scrub reaches it, and a read keeps nothing of what it counts. The scrub gets a fixed share for each tick that is handled, and ticks wait behind those reads.
`executeRead` turns too much work into busy only after a cold miss or an unswept key.

### The end of one large lease does the same to reads of other keys

It breaks the promises that other requests run between the slices, that a range with a limit costs only what it returns, and that a request is too large only beyond the limits. It needs no fault.

| a lease under another prefix is revoked | control: the same keys are deleted by prefix |
| --- | --- |
| With 60,000 keys, a client with prefixes gets `ResourceExhausted` for the first key, the last key and the count. | All are answered, in 49 ms at most. |
| With 100,000 keys and the twelve readers, the sweep took 11 and 17 s in two runs. The median put took 485 and 534 ms, and 45% and 33% of the reads failed. | The median put takes 6 ms, and nothing fails. |

**Cause.** `mayHide` holds for every range while any lease is ending. Slices need ticks too, so the reads prolong their own cause.

## What was run

**A new recorder and judge** use the HTTP API. Clients make numbered adds with repeats, `put-many`, puts of new keys, reads, leases, a lock with fenced writes, and watches that resume. The counters are audited.
Each episode has up to four faults that overlap: kills, SIGTERM, pauses, one-way cuts, boots, blackouts, last words and full disks on any number of replicas, and a wiped, old or scribbled disk or corrupt memory on one.

| group | episodes | with a change of members | records | slowest to be whole |
| --- | --- | --- | --- | --- |
| 3 to 5, three runs | 77 | 23 | 149,797 | 9.5 s |
| 3 or 4, with 80 MB | 39 | 9 | 81,963 | 7.5 s |
| 3 or 4, seats used again with their old files | 28 | 28 | 60,106 | 4.8 s |
| 1 to 6, idle between episodes | 88 | 60 | 331 | 3.3 s in one run |
| 3 and 5: a blackout or a kill of all, a changing minority stays away, 65 `go-on` | 81 | 17 | 62,850 | 12.9 s |

The other idle run ended at its 29th episode, before its final read, because the rig waited for a replica that had been evicted. The members served. A first trial stopped on the same kind of mistake.

**The judge catches wrong answers.** Eleven were planted in a real record, one at a time, and the right check caught each: a lower stamp, a stale read, a double add, half of a `put-many`, a lost write, a refused write that applied,
an early end of a lease, a write with an old fence, a lower token, a skipped event, and missing audit records.

**The project's witness** judged nine replicas through 14 scenarios, with etcd's, Go's, Python's and C's clients: 117,875 answers and 24,609 revisions. Every check that had anything to judge held. One scenario destroys a majority, and its 93 lost writes were announced.

**An earlier tester's model of etcd** checked five replicas through 19 faults, with nested transactions, wide deletions, past reads and compactions: 9,760 revisions, none wrong.
A run of it beside the new load was discarded. It reported gaps in the revisions, since it assumes that nobody else writes.

**Single cases.** 40,000 audited keys went by a deletion, a revocation and an expiry, each with and without a blackout straight after. Each key had one record of the right kind, and five counters that were written again began at 1.
After 1.4 GB was deleted from a group of one, its memory fell from 1,822 MiB to about 500 within 30 s, and its files from 1,430 to 690. After each of three blackouts of an idle group, the epoch's record vouched for the last write.

## Verdicts

Numbers are answers that the new judge checked. "Witness" marks what only the project's judge checked.

| promise | verdict |
| --- | --- |
| A confirmed write outlives crashes, partitions, blackouts, full disks and damage to a minority; an old or empty disk catches up first | held: 53,325 |
| Reads are linearizable, and a damaged or cut-off replica gives no stale answer | held: 29,659 |
| Stamps never fall, and no two writes share an index | held: 218,928 and 134,226 |
| A refused write never applies | held: 4,205 |
| Requests are atomic, `put-many` too | held: 29,533 |
| A producer's write applies once, and a repeat gets the first result | held: 64,396 |
| A lease lasts its TTL, stays ended, and ends if nobody renews it | held: 525, 8,359, and the end of 8 runs |
| A lock has one holder, tokens rise, and an old fence is refused | held: 171 tokens and 1,329 fenced writes; witness 910 wins |
| A watch gets each change once and in order, and progress is never ahead | held: 102,742 and 5,703 |
| Each audited change has one record | held: 51,510 |
| Changes of members, evictions too, lose nothing; `go-on` and last words lose nothing beside a dead minority | held |
| With room on the disks again, service returns with no restart | held |
| Transactions, past reads and compactions answer as etcd's do | held: model and witness |
| A loss is announced; a minority's fault opens no epoch; one fault makes one reset; a pause of two changes the leader once; replicas agree | held: witness |
| Memory and disk stay within their bounds | held in small groups; near the bound on memory after the deletion of 1.4 GB |
| Service within 30 s | **broken** by the first find; held in all the small groups above |
| A range with a limit, or a count, costs only what it returns | **broken** by both finds |
| Other requests run between the slices of a lease's end | **broken** by the second find |
| A request is refused as too large only beyond the limits | **broken** by both finds |
| A write is synced on a majority before its reply | not checked: a kill keeps the page cache |
| Wrong clocks, counters near 2^64 other than seals, resumed machines, slow disks, unreadable files and volumes | not checked |
| The time to find untouched damage, the size of a repair, and an answer within 3.5 s | not checked |
| Leases' time standing still, overload, quotas, and the full size of 2 GB and 50,000 operations a second | not checked |
| Rights, gateways, backups, restores, exports, mirrors, reserves, upgrades, commands and alerts | not checked |

Of the faults behind the known bugs, these runs had old and wiped disks, blackouts with machines away, changes of members, corrupt memory and large deletions. They had no salvage, cut restore, thin link or lease of over 512 MB.

## Leads

- Any run of slow reads should starve the scrub as the first find does, so damaged memory may go unfound for far over 10 s. Only read.
- The first find may be a part of the slow recovery after a power cut at full size, if that load has ranges with limits. A replica that reloads after a repair is uncounted too. Neither was run.
- A transaction that writes, and passes over too many unswept keys, is refused as too large and not as busy. The journal knows that, and the manual does not say it.
- A rolled-back deletion of a lock's key seems to drop the note on its attachment (`rollBack` in `kv/records.go`). A restore would then not depose that holder. Only read.
- A restart finds leases again at 20,000 a second, so among 500,000 a dead client's lease may end up to 20 s late. Only read.
- When the clock catches up with an index that was ahead of it, `nearTheLine` seems to hold writes for 2 to 3 s with no fault. Only read.
