# The final check

2027-01-07, at `dcfe802` and `d2311e2`, by an independent tester. The shipped code of the two differs only by [a short wait after a pause](../bugs/the-wait-after-a-pause-held-writes-too-long.md).
All runs were on one machine, with each replica its own process. It was overloaded for all but the run at full size, so the other times are only a guide.

## The promises

[PROMISES.md](2027-01-07-the-77-promises.md) has the verdict on each: **36 held, and 41 were broken,** the same ones as in [the check before](2027-01-07-the-check-after-the-last-fixes.md). 20 of those were seen to break. The rest count as broken because of
[the known issues](../../docs/LIMITS.md). Those that are new since then fall on promises that were broken already: P6, P7, P16, P17, P24, P28, P29, P38, P39, P45, P49, P52, P53, P59 and P73.

Of 210,413 acknowledged writes that were checked in the recorded suites at `dcfe802`, none was lost unannounced. One script did lose a write so, by a known issue. No new lost write or wrong answer was found.

| what ran | at | jobs | result |
| --- | --- | --- | --- |
| recorded suites of faults and procedures under load: 3 to 9 replicas, 21 to 181 MiB, 79 scenarios | `dcfe802` | 21 | passed |
| scripts of the mended bugs | `dcfe802` | 83 | 82 passed, and 1 **did not run** |
| scripts for single promises | `dcfe802` | 31 | 20 passed, and 11 failed by known issues |
| the project's comparison with etcd, and some of its tests of security | `dcfe802` | 3 | passed |
| six of the recorded suites, with pauses among their faults, and the script that had not run | `d2311e2` | 7 | passed |
| [full size](#at-full-size) | `d2311e2` | 1 | passed, but a reset stalled writes for 19 s |

No job was skipped or timed out. The script that did not run flips a count in the metrics, and did not find it in memory. These eleven failed by known issues:

| case | what happened | promises |
| --- | --- | --- |
| both holders of a write, of three, boot on old disks | the write was gone, in the same epoch | P6, P13, P16 |
| one of five stays dead after a power cut | no service in 32 s | P7, P8 |
| a supervisor is killed outright | the replica stayed down | P9, P59 |
| a lease of 450,000 keys is revoked | reads waited 2.8 s, and a read of five past keys was refused | P10, P38 |
| two of three are wiped, with clocks a day behind | the epoch fell | P15, P33 |
| 64,000 watch streams | 1,356 MiB, against a bound of 512 | P17 |
| a majority starts before its volumes are mounted | an epoch opened, without the write that they held | P24 |
| the last copy of a chunk is lost after a comparison with its value | 300 of 300 later puts were given up | P27 |
| a watch is owed history during a restore | it was silent for 15 s, and then failed | P45 |
| three partitions of 5 s | a lease of 8 s lived 6.5 s besides them | P50 |
| `keelhaul lock` and its guard are killed | a step worked on beside the next holder | P53 |

Two more known issues showed in suites that passed. With five of nine wiped, writes stalled for 15 s, and with eight for 26, which no check limits (P19). In partial partitions 56 calls took from 3.75 to 4.8 s, which is within the judge's slack (P39).

## What was weaker, or not run

- **The check of P28 was replaced, and is not as strict.** The old one failed on any key from after the index that an epoch vouches for. An epoch may now keep such keys, and 14 of the 15 lossy epochs on record did.
  The new one lists the keys once in each epoch, and fails if a later listing has an older key that this one lacks. In a doctored record it caught that. It missed a write that came back before the first listing, and the key of a lease.
  13 of those epochs were listed within about a second of their first write. The other two acknowledged none.
- **Two scripts ran smaller than when they first showed their bugs.** One has 2,000 leases that end together, and not 6,000: in one more try with 6,000, on six cores, the keys were not loaded in time.
  The other deletes 250,000 keys during a backup, and not a million, which one request may no longer delete.
- 15 injections missed, nearly all because the replica gave no seal to corrupt.
- Not run: the expected failures, the systemd unit, a lease of 300 MB, an upgrade from an earlier program, slow disks at full size, several machines, links that delay or reorder packets, and runs of more than a few minutes.

## At full size

One run of `test/witness` at `d2311e2`, set up [as before](2027-01-07-the-last-check.md#at-full-size): nine replicas, 2 GB, 20,000 controllers and 50,000 operations a second offered, on an otherwise idle machine of 32 cores.
**33 checks held, none was broken, and 4 were untried.** None of them limits the stall of a reset that moves data, so that stall breaks P19 and P23 all the same.

Of 2,450 acknowledged writes that were read back, 54 were lost with the destroyed majority, and its epoch said so. Memory reached 3,065 MiB of 4,120, and a disk 4,101 MiB of 8,240.

| fault, each with the leader | service, s | agreement, s | longest stall of writes, s |
| --- | --- | --- | --- |
| two paused for 3 s | 0.4 | 2.6 | 0.18 |
| four killed | 0.3 | 9.8 | 0.18 |
| four cut off | 1.1 | 5.2 | 0.18 |
| four wiped | 0.5 | 15.7 | 0.24 |
| all nine killed and booted, with warm caches | 6.5 | 10.0 | 6.7 |
| five write alone, and are wiped | 19.0 | 21.7 | 18.7 |

The load's first spell of 60 s had the first four faults. It served 49,947 operations a second, with a p50 of 35 ms and a p99 of 258. Of 3 million, 44 timed out, and none had a wrong answer.
The run ended before the second spell did, so under the last two faults only the recorded clients were judged, and the load has no figures.
