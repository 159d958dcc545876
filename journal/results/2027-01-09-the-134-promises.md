# The 134 promises

2027-01-09. This was the manual's table of promises and their results.

An independent reader listed what the requirements and the manual promise. Independent testers of [the core](2027-01-09-a-third-test-of-the-core.md),
[the clients](2027-01-09-a-third-test-of-the-clients.md) and [the tools](2027-01-09-a-third-test-of-the-operators-tools.md) recorded what clients sent and got back while replicas failed,
and judged the records and their own aimed tests: 106 held, 24 were broken, and 4 were not checked. [test/witness](../../test/witness) makes and judges such records, under [numbers of its own](2027-01-08-the-86-promises.md).

**The results are of `3aab954`.** This code mends most of the faults behind them, and has not been checked against every promise.
*Held* means only that those runs, on one busy machine, did not break it; often they tried a part of it. A promise with *open cases* is broken in those, whatever its result. [LIMITS.md](../../docs/LIMITS.md) has them.

## The requirements

| | promise | result | open cases |
| --- | --- | --- | --- |
| P1 | A write is acknowledged only once a majority has synced it. | **broken** | |
| P2 | It outlives crashes, restarts and partitions. | **broken** | yes |
| P3 | It outlives any corruption of a minority. | **broken** | yes |
| P4 | Reads are linearizable. | **broken** | yes |
| P5 | Live replicas serve within 30 s of the last fault. | **broken** | yes |
| P6 | They agree on one state by then. | held | yes |
| P7 | The group converges from any state, unaided. | **broken** | yes |
| P8 | No answer comes from a minority, or from unconverged state. | **broken** | yes |
| P9 | No client sees an epoch or an index fall. | held | yes |
| P10 | A new epoch announces every loss. | held | yes |
| P11 | Memory is bounded, whatever the counters say. | held | yes |
| P12 | One inconsistency causes one reset, of under 2 s. | held | yes |
| P13 | Pausing two of nine for 3 s changes the leader once at most. | held | |
| P14 | Counters near 2^64 hide no dead leader. | held | |
| P15 | Repair moves data in proportion to the damage. | held | |
| P16 | All this holds at 2 GB, 20,000 controllers and 50,000 ops/s. | not checked | yes |
| P17 | Kills, pauses and cuts cost no right answer. | held | yes |
| P18 | An old or empty disk catches up before it votes or answers. | **broken** | yes |
| P19 | No confirmed data and no last copy is lost. | **broken** | yes |

## Durability

| | promise | result | open cases |
| --- | --- | --- | --- |
| P20 | Killed processes, or up to four boots, keep the epoch. | held | yes |
| P21 | A power cut with up to four bad disks loses nothing. | **broken** | |
| P22 | In doubt the group waits, and names the absent. | held | |
| P23 | `go-on` for a dead minority keeps writes, history and watches. | held | |
| P24 | Ten replicas outlive a blackout that kills one. | held | |
| P25 | `old_disks` and `give_up_after` set who must return. | held | |
| P26 | Requests are atomic. | held | |
| P27 | A request applies once at most, and a refused one never. | held | |
| P28 | A new epoch keeps all that those present hold, unless an earlier one gave it up. | **broken** | yes |
| P29 | An unreadable file is never overwritten. | held | |
| P30 | Another seat's disk is healed, and another group's is kept. | held | |

## Epochs and stamps

| | promise | result | open cases |
| --- | --- | --- | --- |
| P31 | Faults of a minority open no epoch. | **broken** | yes |
| P32 | Every roll call opens one. | held | |
| P33 | A new epoch and its index are above all before. | held | yes |
| P34 | The index rises by one for each change. | held | |
| P35 | Revisions have 14 digits at most. | held | |
| P36 | The epochs' records cover every loss. | held | |
| P37 | A roll call keeps keys, leases and history. | held | |
| P38 | A seal that proves a rollback opens an epoch. | held | |

## Healing

| | promise | result | open cases |
| --- | --- | --- | --- |
| P39 | A connected majority serves within the proof's 27.5 s. | **broken** | yes |
| P40 | With no fault there is no election or repair. | held | |
| P41 | A minority heals while the rest serve. | held | |
| P42 | Scrubs find damage that nothing touches. | held | |
| P43 | `serve` starts on any files. | held | |
| P44 | Supervisor and worker replace each other. | held | |
| P45 | A replacement machine joins by itself. | held | |
| P46 | Spare copies stand in for damaged settings and keys. | held | |
| P47 | A replica goes on past unreadable files. | held | yes |
| P48 | Full disks cause refusals, and no loss. | held | |

## Leases and locks

| | promise | result | open cases |
| --- | --- | --- | --- |
| P49 | A renewed lease lasts its whole TTL. | held | yes |
| P50 | One that is not renewed ends on time, with its keys. | held | yes |
| P51 | Outages and epochs hardly count against it. | held | |
| P52 | A clock's step ends no lease. | not checked | |
| P53 | A lock has one holder, and waiters get it in order. | **broken** | yes |
| P54 | Tokens rise from holder to holder. | held | yes |
| P55 | A late Unlock ends no later hold. | held | |
| P56 | Locks wait one TTL after a possible loss. | **broken** | |
| P57 | A holder that calls again then keeps its lock. | **withdrawn**: it [let a lock have two holders](../bugs/a-stock-waiter-won-by-a-key-that-came-back.md) | |
| P58 | A lease's context ends before the lease can. | **broken** | |
| P59 | A holder learns of a revocation at its next renewal. | **broken** | |

## Watches

| | promise | result | open cases |
| --- | --- | --- | --- |
| P60 | Each change comes once, in order. | **broken** | yes |
| P61 | Progress comes every 5 s, and never early. | held | |
| P62 | A reset or a restore ends every watch. | held | |
| P63 | A roll call ends only those that saw its gap. | held | |
| P64 | A replica that cannot serve ends its streams. | held | |
| P65 | A slow reader gets history, or an error. | held | |

## The Go client

| | promise | result | open cases |
| --- | --- | --- | --- |
| P66 | A call that succeeds took effect once. | held | |
| P67 | An unknown outcome is rare, and applies once at most. | held | yes |
| P68 | Any other error changed nothing. | held | |
| P69 | Damage on the way costs only a retry. | held | |
| P70 | No result is older than an earlier one. | held | |
| P71 | Each epoch is reported, with a true verdict on losses. | held | |
| P72 | Calls end within their limits. | held | |
| P73 | It is safe for concurrent use, and closes cleanly. | held | |
| P74 | A watch ends with one error. | held | |
| P75 | `Add` never wraps, or overwrites text. | held | |
| P76 | `Router` goes by the longest prefix. | held | |
| P77 | A retry in a session gets the first response. | held | |

## etcd's API

| | promise | result | open cases |
| --- | --- | --- | --- |
| P78 | Calls answer as etcd's do, but for the listed differences. | held | yes |
| P79 | Serializable reads are linearizable too. | held | |
| P80 | A write that is refused as unavailable never runs. | held | |
| P81 | Past reads are exact, or compacted. | held | |
| P82 | All replicas give one hash for a revision. | held | |
| P83 | Unsupported calls say so. | held | |
| P84 | JSON equals gRPC, and refuses rounded numbers. | held | |
| P85 | Other sites' pages are refused. | held | |
| P86 | Dead connections are closed. | held | |

## The command line

| | promise | result | open cases |
| --- | --- | --- | --- |
| P87 | `up` runs a group, and keeps its data. | held | |
| P88 | `get`, `put` and `add` are exact. | held | |
| P89 | Deleting every key needs `--all`. | held | |
| P90 | Empty and repeated flags are refused. | held | |
| P91 | `lock` runs its command only with the lock. | held | |
| P92 | That command never outlives the lock. | held | |
| P93 | A wrong or old `go-on` changes nothing. | held | |
| P94 | `bench` checks every answer. | held | |

## Backups and exports

| | promise | result | open cases |
| --- | --- | --- | --- |
| P95 | A backup has the state of one index. | held | yes |
| P96 | One that fails spares the earlier file. | held | |
| P97 | A restore gives exactly the backup. | held | |
| P98 | A damaged backup changes nothing. | held | |
| P99 | Replacing data needs `--replace`. | held | |
| P100 | A restore that is cut short changes no key. | **broken** | |
| P101 | `import` copies one revision of etcd. | held | |
| P102 | Writes that an epoch may lack are set aside. | **broken** | yes |
| P103 | `export` is complete, or fails. | held | |

## Installing and upgrading

| | promise | result | open cases |
| --- | --- | --- | --- |
| P104 | The steps work for 1 to 12 replicas. | held | |
| P105 | Only a seat's first bundle makes a founder. | held | |
| P106 | The package restarts and deletes nothing. | held | |
| P107 | The unit waits for mounts, and restarts the replica. | not checked | |
| P108 | Earlier formats open, or migrate. | held | |
| P109 | Later formats are left alone. | held | |
| P110 | A rolling restart costs no request. | held | |
| P111 | A valid edit is used, in any usual encoding. | held | |

## Certificates and rights

| | promise | result | open cases |
| --- | --- | --- | --- |
| P112 | Peers and remote clients need the group's certificates. | held | |
| P113 | A client keeps to its prefixes. | held | |
| P114 | A lease belongs to its name. | held | |
| P115 | Operators' calls need all rights, or the authority. | held | |
| P116 | A certificate has only the rights asked for. | held | |
| P117 | A revocation takes effect at once. | **broken** | yes |
| P118 | It outlives restarts and epochs. | held | |
| P119 | A revoked replica is shut out. | held | |
| P120 | A renewal costs no request or lease. | held | |
| P121 | The HTTP port shows no data, and changes none. | held | |

## Bounds

| | promise | result | open cases |
| --- | --- | --- | --- |
| P122 | Memory stays within its bound. | held | yes |
| P123 | The disk stays within its bound. | **broken** | yes |
| P124 | A request ends within 3.5 s. | held | yes |
| P125 | No request stops the group. | held | yes |
| P126 | One past a limit is refused, with no change. | held | |
| P127 | The quota refuses only growth. | held | |
| P128 | One name gets only its share. | **broken** | |
| P129 | Clients make a replica hold only so much. | not checked | yes |

## Status and alerts

| | promise | result | open cases |
| --- | --- | --- | --- |
| P130 | `/readyz` agrees with real requests. | held | yes |
| P131 | `serving` means that it votes, and is current. | held | |
| P132 | `status` fails unless a majority serves. | held | |
| P133 | Alerts page on outages, doubt and losses. | **broken** | |
| P134 | Each repair is logged, and tickets fire. | held | |
