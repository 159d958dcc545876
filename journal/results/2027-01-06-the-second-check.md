# The promises, after independent testers' finds

2027-01-06. Every run was on one machine, with each replica its own process. The machine was busy, so the times are only a guide.

## The promises

[PROMISES.md](2027-01-07-the-77-promises.md) has the verdict on each.

| commit | held | broken | not checked |
| --- | --- | --- | --- |
| `e472614` | 43 | 31 | 3 |
| `80bf409` | 42 | 34 | 1 |

Different testers judged the two. The second also counted as broken what only follows from a known issue, so the counts cannot be compared, with each other or with [the earlier ones](2027-01-06-after-the-fixes.md).

At `80bf409` there were 18 records of 77 scenarios, on groups of three, five and nine, with 20 MB of background load and cases of up to 300 MB. They hold 252,560 acknowledged writes and
2.2 million replies, of which 173,743 were checked against a model of etcd, and 126,624 by Porcupine.

- No write was lost unannounced, and no answer was wrong, except in the known issue where all holders of a write boot on old disks.
- All served within 5.8 s of the end of a fault, and agreed within 17.2 s. But the group waited for a machine that stayed dead after a blackout, and one of 36 corrupted supervisors took its replica down.
- Of the 34 broken promises, 16 broke in these runs, and one at full size. The others are broken by known issues.
- The judge raised two kinds of alarm that the tester set aside. In one record five full disks did not stop the writes, as the judge had assumed. And nine writes with unknown outcomes were kept by a reset.

The code has changed in four places since: a flood on the native stream gives way (`af7211e`), an early survivor keeps an unreadable log for longer (`6fbcaf8`, `594582b`), the client
leaves a home with a thin link (`f0e5e6b`), and `import` names a key that is too large (`206f621`).

## At full size

One run of `test/witness` at `eba9b1f`, by an independent tester: nine replicas, 2 GB, 20,000 controllers, and 50,000 operations a second offered. Seven replicas shared one disk, and two had their files in memory.
Other work took up to four of the 32 cores. **It failed: 28 checks held, 5 were broken, and 4 were untried.** No answer of 157,644 was wrong. Of 6,900 acknowledged writes that were read back, 75 were lost with the wiped majority, and its epoch said so.

| scenario | service, s | agreement, s | longest stall of writes, s |
| --- | --- | --- | --- |
| `pause_two` | 1.6 | 2.7 | 0.15 |
| `bridge` | 1.5 | 12.4 | 8.5 |
| `power_cut`, with warm caches | 9.3 | 11.8 | 9.1 |
| `one_old_disk` | 2.6 | 21.5 | 14.1 |
| `rot_on_all` | 4.9 | 10.9 | 5.0 |
| `lossy_reset`, with five wiped | **36.0** | **37.3** | 44.1 |
| `stuttering_leader` | 0.0 | 0.4 | 0.15 |
| `sole_holder` | 2.8 | 15.7 | 8.7 |

- **The reset missed the 30 s,** which broke three checks. It waited 9 s for the absent, moved data for 19 s, and loaded for 7.5 s.
- **One lease of 3 s ended 3 s after its last acknowledged renewal allowed,** which broke two. A further renewal had been sent to a replica 50 ms before that was paused, and the lease ended 3.2 s after that. The call then
  returned "not found". It had taken effect, and etcd's client repeated it: [the record was wrong](../bugs/a-repeated-renewal-looked-like-a-late-lease.md).
- Memory reached 3,077 MiB of 4,123, and a disk 4,517 MiB of 8,246. Of the background load 34% failed; every minute had an outage of a majority.

A blackout at full size, with cold caches and disks of 40 MiB/s, had service [after 21.6 s](../bugs/a-blackout-on-slow-disks-took-84-seconds.md) at `6fbcaf8`.

## The cases of the mended bugs

An independent tester ran 83 scripts that had shown bugs at `fd49ac7`, at `72915f9` and `f3d27d8`, and 35 of them again at `80bf409`. None showed a bug. Five had to be aimed again first. One, in which 6,000
large leases end together, was run only at half its size.

At `83f7e29`, the README's demo, `up`, `etcdctl put` and the Go example did what it says, on a fresh clone.

## The simulator

At `6fbcaf8`, 7,300 fresh seeds held. At `8d6e029`, 8,000 more held. The slowest recovery took 17.7 s.

## What the fixes cost

`bench/compare -n 1 -s keelhaul -- --size 500MB --peak --duration 12s`, with nine replicas on a 32-core virtual machine that ran nothing else. The two commits took turns, three times.

| | `fd49ac7` | `eba9b1f` |
| --- | --- | --- |
| ops/s | 125,738; 133,972; 138,408 | 123,315; 129,939; 129,510 |
| CPU, µs/op | 145; 132; 131 | 148; 146; 143 |
| p99, ms | 74; 74; 64 | 73; 75; 68 |
| memory, MB | 1,137; 1,150; 1,161 | 1,177; 1,190; 1,183 |

So the peak is about 3% lower, which is within the spread, and an operation takes about a tenth more CPU. The pages in [journal/bugs](../bugs) say what each fix cost in availability and formats.
