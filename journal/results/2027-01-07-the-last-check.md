# The last check of the promises

2027-01-07, at `72c5e5f`, by an independent tester. All runs were on one machine, with each replica its own process. It was overloaded for all but the run at full size, so the other times are only a guide.

## The promises

[PROMISES.md](2027-01-07-the-77-promises.md) has the verdict on each: **36 held, and 41 were broken.** 18 of those were seen to break. The rest count as broken because of [the known issues](../../docs/LIMITS.md).

- P50, P54, P73 and P75 had held in [the check before](2027-01-06-the-fourth-check.md), and now count as broken by known issues. Only P50 was seen to break.
- Of 284,829 acknowledged writes that were checked in the recorded runs, none was lost unannounced. Two scripts did lose a write so, both by the known issue where all its holders come back on old or empty disks.
- No new lost write or wrong answer was found.

| what ran | jobs | result |
| --- | --- | --- |
| recorded suites of faults and procedures under load: 3 to 9 replicas, 23 to 307 MiB, 93 scenarios | 21 | 20 passed, and 1 only when repeated |
| scripts of the mended bugs | 83 | 82 passed, and 1 only when repeated |
| scripts for single promises, the systemd unit among them | 32 | 21 passed, and 11 failed by known issues |
| the project's comparison with etcd, some of its tests of security, and its 61 expected failures | 3 | passed, and each expected failure showed its bug |
| nine replicas going from `052cb5e` to this commit, back and forward again, with seven kinds of fault while both ran | 1 | passed; the upgrades and rollbacks cost Keelhaul's client no request |
| [full size](#at-full-size) | 1 | passed, but a reset stalled writes for 18 s |

No job was skipped or timed out. Twelve more expected failures were added after that commit, with no change to the shipped code. Eleven were run and showed their bugs. The one that needs Node was not run.

These two passed only when repeated:

- **Odd faults.** A quiet watch had no notice of progress for 6.7 s, while its replica was flooded with writes (P45). On freer cores it did not happen.
- **One old disk, with the other four holders replaced.** A write was lost with no new epoch. Empty disks count as replacements only once the group has waited [15 s for them in all](../../docs/OPERATIONS.md#boots-and-power-cuts), which for four is 3.75 s, and the script's wait is about that long.
  In further tries, waits of 1 to 3 s lost the write unannounced (5 of 5), and waits of 4 to 16 s opened an epoch (6 of 6).

These eleven failed by known issues:

| case | what happened | promises |
| --- | --- | --- |
| both holders of a write, of three, boot on old disks | the write was gone, in the same epoch | P6, P13, P16 |
| one of five stays dead after a power cut | no service in 32 s | P7, P8 |
| a lease of 450,000 keys is revoked | writes waited 3.4 s, the call failed, and a read of five past keys was refused | P10, P38 |
| two of three are wiped, with clocks a day behind | the index fell | P15, P33 |
| 64,000 watch streams | 1,311 MiB, against a bound of 512 | P17 |
| a lease of 300 MB is revoked | it took three revisions | P25, P37, P49 |
| the last copy of a chunk is lost after a comparison with its value (three scripts) | 300 of 300 later puts were given up, and `export` had them all | P27 |
| three partitions of 5 s | a lease of 8 s lived 7.0 s besides them | P50 |
| `keelhaul lock` and its guard are killed | a step worked on beside the next holder | P53 |

47 injections missed, nearly all because the replica gave no seal to corrupt. Not tried: several machines, links that delay or reorder packets, and runs of more than a few minutes.

## At full size

One run of `test/witness` with an independent tester's faults: nine replicas, 2 GB, 20,000 controllers on 1,000 connections, and 50,000 operations a second offered, on an otherwise idle machine of 32 cores.
Six replicas shared one disk, and three had their files in memory. **33 checks held, none was broken, and 4 were untried.** None of them limits the stall of a reset that moves data, so that stall breaks P19 and P23 all the same.

Of 4,183 acknowledged writes that were read back, 81 were lost with the destroyed majority, and its epoch said so. Memory reached 2,957 MiB of 4,122, and a disk 4,236 MiB of 8,244.

| fault, each with the leader | service, s | agreement, s | longest stall of writes, s |
| --- | --- | --- | --- |
| two paused for 3 s | 0.2 | 1.9 | 0.18 |
| four killed | 0.3 | 10.7 | 0.17 |
| four cut off | 0.6 | 4.9 | 0.14 |
| four wiped | 2.4 | 18.0 | 0.15 |
| all nine killed and booted, with warm caches | 10.1 | 13.3 | 10.2 |
| five write alone, and are wiped | 18.6 | 20.6 | 18.2 |

The load ran in two spells of 60 s, with 6 s between them. Neither had a wrong answer, though the second's counters were not added up, since an epoch had opened.

| spell | served, ops/s | failed, of 3 million | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| the first four faults | 49,980 | 91 | 25 | 1,065 |
| the last two, which stopped all writes for 28 s | 27,626 | 1,340,909 | 438 | among the failed |

## Blind injections

Before the last fixes, another independent tester made 5,929 blind injections into the memory and files of one replica of three, under a light load on overloaded cores: 5,176 at `54bdfbf` and 753 at `35c0605`. They were not repeated at `72c5e5f`.

- None of 383,521 confirmed writes was lost or doubled, no epoch opened, and no lease ended early.
- Keelhaul's own client got no wrong answer to a call, and one corrupt event, which is [mended](../bugs/a-flip-after-the-check-gave-a-watch-a-wrong-value.md).
- Stock clients got three wrong answers and two corrupt events, and made two corrupt writes, all with large values. That is a known issue.
- Five times a replica was not sound after 30 s. Two were [a table of CRCs](../bugs/a-rotten-table-of-crcs-never-healed.md) and two [the table of JSON routes](../bugs/a-rotten-table-of-json-routes-never-healed.md), both mended for what was seen. One garbled [a header of `/readyz`](../bugs/a-rotten-table-garbled-a-header-of-readyz.md), which has since been mended.

## Seeds and cost

9,322 fresh seeds held at `54bdfbf`, and CI's 3,200 at `72c5e5f`.

Peak throughput with nine replicas and 500 MB, three runs each on one machine: a median of 121,058 operations a second at `72c5e5f` (105,499 to 123,762), against 115,994 at `052cb5e` (97,133 to 126,558).
That is within the spread, which a busy host widened in the first run of each.
