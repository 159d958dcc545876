# The check after the last fixes

2027-01-07, at `f1ab0d1`, by an independent tester. All runs were on one machine, with each replica its own process. Other work kept it busy throughout, so the times are only a guide.

## The promises

[PROMISES.md](2027-01-07-the-77-promises.md) has the verdict on each: **36 held, and 41 were broken,** the same ones as in [the check before](2027-01-07-the-last-check.md). 19 of those were seen to break. The rest count as broken because of
[the known issues](../../docs/LIMITS.md). Those that are new since then fall on promises that were broken already: P7, P24, P29, P38, P39, P53 and P73.

Of 245,192 acknowledged writes that were checked in the recorded suites, none was lost unannounced. One script did lose a write so, by a known issue. No new lost write or wrong answer was found.

| what ran | jobs | result |
| --- | --- | --- |
| recorded suites of faults and procedures under load: 3 to 9 replicas, 24 to 307 MiB, 93 scenarios | 21 | 20 passed, and 1 only when repeated |
| scripts of the mended bugs | 83 | passed |
| scripts for single promises, the systemd unit among them | 32 | 21 passed, and 11 failed by known issues |
| the project's comparison with etcd, some of its tests of security, and 78 expected failures | 3 | 2 passed, and the failed test of the third passed when repeated. Each expected failure showed its bug |
| [full size](#at-full-size) | 1 | **failed:** one fault did not heal, and most of the load was not served. It passed after a fix, on an idle machine |

No job was skipped or timed out. These two passed only when repeated:

- **The suite of faults.** In a calm spell a follower left `serving` for 39 ms, and counted 435 bytes of repair (P11). There was no election. The second run had none of this.
- **`TestMemoryUnderAttack`.** Under half-sent JSON a replica held 780 MiB, against a bound of 726 (P17). The test then passed five times of five, with peaks of up to 682 MiB under that attack. So it did at `10670f7`, with up to 734.

These eleven failed by known issues:

| case | what happened | promises |
| --- | --- | --- |
| both holders of a write, of three, boot on old disks | the write was gone, in the same epoch | P6, P13, P16 |
| one of five stays dead after a power cut | no service in 32 s | P7, P8 |
| a lease of 450,000 keys is revoked | writes waited 3.1 s, a read of five past keys was refused, and 3 of 25 puts failed just after `/readyz` had said 200 | P10, P38, P54 |
| two of three are wiped, with clocks a day behind | the index fell | P15, P33 |
| 64,000 watch streams | 1,316 MiB, against a bound of 512 | P17 |
| a lease of 300 MB is revoked | it took three revisions | P25, P37, P49 |
| the last copy of a chunk is lost after a comparison with its value (three scripts) | 300 of 300 later puts were given up, and `export` had them all | P27 |
| three partitions of 5 s | a lease of 8 s lived 6.5 s besides them | P50 |
| `keelhaul lock` and its guard are killed | a step worked on beside the next holder | P53 |

At `0b7430e` another tester once saw `/readyz` say 200 for 3 s after an injection into memory, while that replica served nothing (P54). That did not happen here.

37 injections missed, because the replica gave no seal to corrupt. Not tried: an upgrade from an earlier program, the expected failure that needs Node, several machines, links that delay or reorder packets, and runs of more than a few minutes.

## At full size

One run of `test/witness`, set up [as before](2027-01-07-the-last-check.md#at-full-size): nine replicas, 2 GB, 20,000 controllers and 50,000 operations a second offered. This time other work, mostly at low priority, was on all 32 cores.
**30 checks held, 3 were broken, and 4 were untried.** No answer was wrong. Of 3,836 acknowledged writes that were read back, 66 were lost with the destroyed majority, and its epoch said so. Memory reached 2,992 MiB of 4,121.

| fault, each with the leader | service, s | agreement, s | longest stall of writes, s |
| --- | --- | --- | --- |
| two paused for 3 s | 1.8 | 3.0 | 0.19 |
| four killed | 0.6 | 19.2 | 0.18 |
| four cut off | 1.0 | 2.7 | 0.17 |
| four wiped | **not in 38** | **not in 38** | 0.21 |
| all nine killed and booted, three of them still empty | 16.1 | 27.5 | 15.8 |
| five write alone, and are wiped | 17.5 | 20.3 | 19.8 |

- **The three broken checks are all of the four wiped.** Three of them were started at once after the kill, and exited with "the data directory is in use by another process". The killed processes had presumably not gone yet.
  The test has no service manager, so they stayed down until the next fault. The fourth served after 17 s, and the group served throughout.
- **The load was not served:** 13,249 operations a second in the first spell and 8,455 in the second, against 49,980 and 27,626 at `72c5e5f` on an idle machine. The generator itself ran 5 s late.
  Two short runs side by side on the busy machine, with 50 MB and 12 cores each, gave 10,776 and 10,126 at this commit, and 13,728 and 9,144 at `10670f7`, whose shipped code is that of `72c5e5f`.
  That points to the machine, but is too noisy to rule out a cost of the fixes.

We then ran the tester's unchanged script twice on the idle machine. At `f1ab0d1` the load was served, but one of the five wiped failed to start in the same way, and the group waited for it in doubt.
That was [a bug, and is mended](../bugs/a-replica-gave-up-on-a-predecessor-that-was-slow-to-exit.md). **At `d148a1f`, which adds only that fix, all 33 checks that were tried held.**
The first spell served 49,871 operations a second, and the second, with the last faults, 25,952. No answer was wrong, and the 78 writes that were lost with the destroyed majority were announced.

| fault, at `d148a1f` | service, s | agreement, s | longest stall of writes, s |
| --- | --- | --- | --- |
| two paused for 3 s | 1.3 | 1.7 | 0.15 |
| four killed | 0.5 | 14.2 | 0.13 |
| four cut off | 1.1 | 4.5 | 0.15 |
| four wiped | 0.3 | 20.1 | 0.20 |
| all nine killed and booted | 8.4 | 13.3 | 8.4 |
| five write alone, and are wiped | 22.6 | 23.8 | 22.3 |

## The simulator, and speed

These are our own runs. 106,634 fresh seeds held at `10670f7`, though two took 28 and 29.5 s to recover, by [one cause](../bugs/two-corrupt-counts-held-up-a-fetch.md).
With that mended, 51,295 others held, and the slowest took 17.5 s.

Peak throughput with nine replicas and 500 MB, three runs each on one machine: a median of 128,015 operations a second at `0b7430e` (127,024 to 128,329), and of 129,369 at `10670f7` (119,736 to 131,319).
[Large puts cost more](../bugs/a-flip-in-the-codecs-copy-got-a-valid-checksum.md).
