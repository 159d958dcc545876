# The promises, blind injections under load, and the largest requests

2027-01-06. Every run was on one machine, with each replica its own process. The machine was busy, so the times are only a guide.

## The promises

[PROMISES.md](2027-01-07-the-77-promises.md) has the verdict on each. Two independent testers ran the same suites, with fresh seeds.

| commit | held | broken | acknowledged writes checked | replies checked | scripts of mended bugs that passed |
| --- | --- | --- | --- | --- | --- |
| `bcd4f00` | 41 | 36 | 295,082 | 2.3 million | 82 of 82 |
| `8933052` | 39 | 38 | 320,192 | 2.5 million | 82 of 82; one failed to set its case up the first time |

The second tester also counted as broken what only [LIMITS.md](../../docs/LIMITS.md) admits, so the counts cannot be compared. No run had more than 50 MiB of state under its recorded load.

- No write was lost unannounced, except in the known issue where all holders of a write boot on old disks.
- At `8933052` all served within 5.6 s of the end of a fault, and agreed within 26.4 s. But the group waited for a machine that stayed dead after a blackout, and twice a replica stayed down after its supervisor was corrupted.
- Three kinds of alarm were set aside. In one try five full disks did not stop the writes, as the judge had assumed. A connection that had stopped reading was closed, as it may be. And writes that an epoch called "maybe lost" had been kept.
- Not tried: full size, the systemd unit, colliding values, and links that delay or reorder packets.

The code has changed in two places since. Both mend a fault that an earlier fix had brought in, and a tester ran each case again: [votes for a thin link after a blackout](../bugs/relayed-votes-kept-a-thin-link-full.md),
and [a renewal that revoked certificates](../bugs/a-revocation-missed-a-certificate-that-followed-a-failed-one.md).

## At full size

One run of `test/witness` at `6cde0e5`, with an independent tester's scripts: nine replicas, 2 GB, 20,000 controllers, and 50,000 operations a second offered, on an otherwise idle machine. Seven replicas shared one disk, and two had their files in memory.
**It failed: 32 checks held, 1 was broken, and 4 were untried.** The lossy epoch [opened on a state that never was](../bugs/a-lossy-epoch-opened-on-a-state-that-never-was.md).
Of 6,798 acknowledged writes that were read back, 189 were lost with the destroyed majority, and its epoch said so. Memory reached 2,992 MiB of 4,120, and a disk 4,473 MiB of 8,241.

| scenario | service, s | agreement, s | longest stall of writes, s |
| --- | --- | --- | --- |
| `pause_two` | 0.1 | 2.3 | 0.15 |
| `bridge` | 1.2 | 16.0 | 7.8 |
| `power_cut`, with warm caches | 9.1 | 10.1 | 8.6 |
| `one_old_disk` | 2.8 | 10.4 | 13.3 |
| `rot_on_all` | 4.9 | 9.5 | 4.4 |
| `lossy_reset`, which had taken 36 s on a busier machine | 15.8 | 16.7 | 20.0 |
| `stuttering_leader` | 0.2 | 0.4 | 0.13 |
| `sole_holder` | 1.3 | 12.7 | 7.1 |

## Blind injections under load

At `aa0d41f`, eight groups of three ran for 16 minutes. Each injection hit the heap of one follower: in four groups with 50 flipped bits, and in four, which used TLS, with 8 random bytes at 30 places.
Meanwhile eight writers went through that follower, with values of up to 500 KB, and read each write back there and at a sound replica. After each injection every kind of call was probed.

| 4,672 injections | Keelhaul's client | etcd's gRPC API |
| --- | --- | --- |
| confirmed puts | 579,052 | 566,598 |
| stored wrongly | 0 | **1** |
| wrong reads, besides those of that put | 0 | **1** |

None of 209,112 additions was lost or doubled, and no epoch opened. Both wrong values were of 500 KB, as the known issue of stock clients allows.

**Three injections left damage 32 s later,** while the replica said `serving`. [The metrics failed](../bugs/a-flip-in-gzips-table-broke-the-metrics.md), which is mended. [gRPC forgot a method](../bugs/grpc-forgot-a-method.md), which is mended too.
And one of 40 watches of Keelhaul's client stayed silent, by a cause that we do not know. In 564 cases the worker ended, and the replica came back.

## The largest requests

At `9925b17`, by an independent tester: three replicas with 3 million small keys, which shared four cores with the clients. Each case ran once. Another client wrote, and renewed a lease of 5 s, which was never lost.
No worker restarted, and memory stayed within its bound, at most 825 MiB of 857.

| request | the other client's longest gap between writes, s |
| --- | --- |
| ranges, counts, sorts, a hash, the keys of a lease of a million | 0.55 |
| a backup, a compaction, a refill, watches from 2 million events back, the end of 100,000 leases | 0.1 |
| a count at a past revision, which was refused | 1.2; **6.0** with three at a time |
| 128 comparisons of all keys, which were refused | **2.3**; **15.7** with four at a time |
| a deletion of 450,000 keys; of 900,000 | 1.3; **2.9**, and the leader changed |
| the revocation of a lease of a million keys | **2.8** |
| a restore; an import, both of which close the group | 19.9; 13.9 |

That client gave each write 2 s. Where it waited for 10 s, on a million keys, 16 such comparisons at a time left gaps of 3.4 s. Not tried: the mending of a salvaged state, and a transaction of 256 MiB.

## The simulator

At `bcd4f00`, 22,597 fresh seeds held, and the slowest recovery took 17.2 s. One further fresh seed [found a stall](../bugs/a-fetch-waited-for-a-peer-that-had-gone.md).
103 of the stories, which is only a part, were told on 300 seeds. That found [a silent rollback](../bugs/a-late-status-ended-the-alarm-over-a-replay.md), and [two stories that missed their aim](../bugs/stories-missed-their-aim-on-some-seeds.md).

## What the fixes cost

`bench/compare -n 1 -s keelhaul -- --size 500MB --peak --duration 12s`, with nine replicas on a 32-core virtual machine that ran nothing else. The two commits took turns, three times. The difference is within the spread.

| | `bcd4f00` | `ead4974` |
| --- | --- | --- |
| ops/s | 106,568; 123,838; 121,455 | 118,881; 115,139; 122,642 |
| CPU, µs/op | 168; 145; 147 | 151; 154; 148 |
| p99, ms | 84; 74; 72 | 80; 77; 74 |
