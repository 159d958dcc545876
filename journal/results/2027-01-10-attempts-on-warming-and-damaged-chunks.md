# Attempts on warming, damaged chunks and orderly stops

2027-01-10, at `4f50cfb5`. A tester of the core, a model that wrote none of the code, tried it for about 50 minutes. Every group was unchanged programs, as separate processes, in plain text.
All shared four cores of a busy machine, so the times are rough. A *slow disk* reads 40 MiB/s and 3,000 blocks a second.

**No confirmed write was lost, and no answer was wrong.** Two bugs were found. Each takes away service for about a minute after a power cut at 2 GB.

## Found

### One flipped bit on disk, met while warming, stops the group for a minute

It breaks the promises of service within 30 s (P5, P6, P39), and that a damaged minority heals while the rest serve (P41). The manual admits a read of the whole state only for a damaged map, or an upgrade.

Three replicas with 2 GB on slow disks served `grid` at 3,000 ops/s, and lost power. Bits in their chunks' files were flipped while they were off. Each row is one run.

| damage | no write was confirmed | fetched |
| --- | --- | --- |
| one bit on **one** replica; another dies once the group serves; one get of that key | **from 8 to 67 s** | 8 kB |
| one bit on each, and one get at each | from 10 to 76 s | 8 kB |
| 150 random bits on each, and only the load | from 5 to 69 s | 0.4 MB |
| 20 random bits on each | for the first 3.8 s; one replica was out for 86 s | 92 MB |
| 5 random bits on each | for the first 3.8 s | 18 kB |
| control: none | for the first 7 s | |
| control: none, and a replica dies, on busier cores | for the first 10.5 s | |

**Cause.** `Store.warm` fails the whole store if one chunk cannot be read, and the log blames memory. `stateMachine.resume` takes no savepoint while the state is `unproven`, so the replica loads its whole anchor before it serves.
The gate lets the request through, since `Start.fetch` marks a chunk as had even if it fails its hash. A chunk that the sweep meets first is mended with no stall.

### Small range reads shut out other reads until the state is warm

It breaks the promises of service within 30 s (P5), that a range with a limit costs only what it returns (P192), and the changelog's "waits for the disk by itself, and holds up no other".

Each reader called etcd's Range on a large prefix with a limit of 1, once a second. Warm, that takes 3 ms. Then the power was cut.

| on slow disks | gets of one key that is in memory | median put |
| --- | --- | --- |
| one replica, 2 GB, 40 readers, from 5 to 55 s | **17 of 96 answered, and none after 35 s** | 200 ms |
| control: the readers get one key | all 2,910, with medians of 3 to 60 ms | 40 to 79 ms |
| three replicas, 900 MB, 120 readers, from 5 to 25 s | 30 of 47, with a median of 2.7 s | 200 ms |
| the same at `b4ced4d7`, from 5 to 45 s | 73 of 113, with medians of 1.9 to 3 s | 200 to 426 ms |

So it is no regression. In gRPC, 30 readers at three replicas cut 32 other clients from about 300 gets a second to 17. Ten watches that resumed from an old revision stalled gets, puts and renewals for 1 to 2 s at a time, in one run.

**Cause.** A range read is parked only for its first key. `Store.Tally` then reads cold chunks on the state machine's goroutine for 250 ms, until the read is refused. The next does the same, and other reads queue behind them until their time is up.
Reads of history have no limit on their time.

## What was run

**A new checker** uses etcd's gRPC. Each key has one writer, and each value read is checked against that key's confirmed, refused and unknown puts, by content, revision and version. So is every key at the end.
It also checks stamps, counts and leases. Eight runs had three replicas and 20 to 900 MB, and five of them slow disks.

They had power cuts, some during a start; kills of one, two and all; orderly stops; pauses; wipes; an absence of 25 s; and corrupt memory, counters and files, also while warming.
The loads included 6,000 calls in flight, values of 1.4 MB, and 120,000 ops/s offered by `bench`, whose generator could send only a part.

| other runs | faults | judged | slowest to be whole |
| --- | --- | --- | --- |
| an earlier tester's recorder of the HTTP API; 3 to 5 replicas, 80 MB | 27 episodes of overlapping faults, with cuts, old and full disks, and 12 changes of members | 76,477 records | 4.6 s |
| the same recorder; 5 replicas | 14 blackouts or kills of all with a minority away, 7 `go-on`, and evictions | 10,283 records | 12.8 s |
| an earlier tester's model of etcd; 3 replicas, 150 MB | 27 | 9,758 revisions, 13 of them in slices | 6.3 s |
| single cases on nine replicas | see the verdicts | 22 cases | |

Two single cases failed at first by the script's mistakes, a wrong port and a wrong status. Both passed once it was mended.

**The checkers catch wrong answers.** Eight were planted in the new one, each in a run of its own: a lower stamp, a flipped bit, a stale read, a double write, a refused write that applied, a lost write, a lost lease and a wrong count.
Each was reported, and a run with none passed. The recorder's judge caught all eleven of its own in a new record.

## Verdicts

*Held* means only that these runs did not break it. Numbers are answers that were checked.

| promises | verdict |
| --- | --- |
| P2 to P4, P8, P17 to P21: confirmed writes stay, and reads are linearizable | held: 1,055,415 puts, and 6.0 million values with the last read of every key. Stock writes with an unknown outcome were allowed to run late. |
| P5, P6, P39: service within 30 s | **broken** by the first find, and P5 by the second; held in all small groups |
| P41: a damaged minority heals while the rest serve | **broken** by the first find if the majority needs that replica; otherwise held |
| P192: a limit or a count is exact, and costs what it returns | **broken** while warming; 3,111 counts were exact |
| P146: a warming replica's answers are never different | held |
| P9, P31, P32, P34, P35, P143: stamps and epochs | held: over 2.1 million stamps; gaps in 201 writes |
| P27, P80, P210: a refused write never applies, and none applies twice | held: 440,988 values of keys with a refused put, and 1,380 refusals in HTTP |
| An orderly stop answers the writes in hand | held: no unknown outcome in 8 stops under 74,121 puts |
| P26, P37, P81, P190, P193, P195, and P78 for keys, watches and leases | held: the model, and 6,713 reads of a `put-many` |
| P49, P50: a lease lasts its TTL, and ends | held: 7,290 renewals. Lateness was not judged. |
| P53, P54, P182: one holder, rising tokens, fences | held, in HTTP only: 26 tokens and 210 fenced writes |
| P60, P61, P63, P212: watches | held: 26,086 events, 822 heartbeats, and the model's 16,382 |
| P185, P253: a producer's write applies once, and has one audit record | held: 16,309 and 13,049 |
| P22, P23, P138: doubt, `go-on` and last words | held; seven of nine served after 11.8 s |
| P43, P48, P214, P219: damaged files, full disks, changes of members | held, as far as no loss and a return of service |
| P13, P14, P40, P148: churn | held: one election in each of 3 pauses of two of nine; none in 8 calm seconds; stalls of at most 0.17 s as four died, or a leader after corrupt counters |
| P44 | held for a killed and a hung worker |
| P79, P126, P127, P130, P186, P189, P191, P209, P211, P213 | held in one case each, which covers only a part |
| P122, P123: memory and disk | held by an estimate of the state: at most 1,164 and 1,632 MiB with about 600 MB, history included |
| P124: an answer within 3.5 s | no verdict: small calls took up to 3.6 s at the client, and longer in the first lead below |

**Not checked:**

- P1, since a kill keeps the page cache.
- A majority's loss, wrong clocks, volumes and resumed machines: P7, P10 to P12, P24, P25, P28 to P30, P33, P36, P38, P45 to P47, P51, P52, P56, P62, P136, P137, P139 to P142, P144, P145 and P188.
- Repair's size and time, full size and thin links: P15, P16, P42, P147, P149 and P150.
- Overload's times and shares, and leases' time standing still: P125, P128, P129 and P166 to P177.
- P55, P58, P59, P64, P65, P178 to P181, P183, P184, P187, P194, P215 to P218 and P220.
- Clients, commands, rights, backups, upgrades, alerts, gateways, mirrors and reserves: P66 to P77, P82 to P121, P131 to P134, P151 to P165, P196 to P208, P221 to P252, and P254 to P256.
- A replica under a cap on memory. The machine's control groups for memory were not ours to change, so peaks were measured instead.
- Disks that write slowly.

## Leads

- With 6,000 calls in flight, large values and one of three replicas away, calls hung for over 12 s, and 25 leases of 5 s ran out in the run. None ended early. The load's own process overran its deadlines, beside another test on the same cores, so it may be to blame. It did not recur with the flood in a separate process, which had no large values.
- While a state is `unproven`, one flip in memory should also cost a load of the whole anchor. Only read.
- A flipped bit in a hot chunk, such as that of the totals or the leases, should bring on the first find at every cold start with no request. Not aimed at.
- Lists of small prefixes, and TimeToLive with keys, also read cold chunks on the state machine. Many at once may act as the second find does. Only read.
- A warm replica parks nothing and tells its peers of no chunks, though a cold majority must apply its writes. With two of three cold and 3,000 calls in flight, renewals took two to three times as long as with all three cold, and nothing worse showed.
