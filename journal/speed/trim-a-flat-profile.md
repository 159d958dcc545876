# A flat profile gets small trims, and still no looking ahead

2027-01-10

**Problem.** Every replica applies every write, so its cost bounds the group. The aim was 0.8 of the CPU of `00e228b`.

**How we knew.** From profiles of `b2c32617` on nine separate cheap machines: 2 GB, `grid` at 50,000 and 75,000 ops/s, and limited rights.

| share of a replica | | of which |
| --- | --- | --- |
| applying | 32% | finding and proving chunks 14, the accounts of limited clients 4.5 |
| the clients' loop | 24% | system calls 8, access control 3, TLS 3 |
| the checkpointer | 14% | making and trying patches 4 |
| the node, the log and the replies | 11% | system calls 3 |
| the scrub | 6% | |
| reads | 3% | |

Across those, system calls are 14%, the hash 10%, and allocation with the collector 5%. No other function has a twentieth.

**Options.** (1) Leave chunks that change all the time out of the count that makes a savepoint due. (2) Judge a limited client's request without allocating. (3) Trim the finding of a chunk.
(4) Look ahead, this time with the accounts and the timers too. (5) Search the index's pages without branches. (6) Renew the compiler's profile.

**Choice.** 2, 3 and 6. The first was taken out again: see below. The review of connections also hashes their rights outside the mutex that every call takes. On a gateway with 12,500 connections it had held that for about 30 ms, twice a second, and that part was three fifths.

**Wrong guesses.** That looking ahead had [failed five times](a-profile-guides-the-compiler.md) only because it left out the accounts, or descended the index twice. The time moves to the looking.
That [the index's tallies](count-a-range-from-the-index.md) were free.

## Each change by itself

These were switched at every entry in one process: 4 or 5 million records, limited rights, entries of 450 writes of `grid`, and caches flushed between entries. The machine was crowded.
Each figure is the lower quartile of about 500 entries, against the unchanged code in the same run. Two copies of the same variant differed by 0.1%.

| | a write | kept |
| --- | --- | --- |
| prefetch 1 KiB of a chunk, not all | -1.6% | yes |
| locate its block once | -1.2% | yes |
| pass over cached chunks by the start of the key | -1.3% | yes, by one byte and not eight |
| compare a page's prefix for equality first | 0; -1.6% at the median | yes |
| look a payer up once | -0.4% | yes: on the separate machines those look-ups were 2% of applying |
| an unrolled decoder of numbers | 0 | no |
| search without branches | -1.1% and -1.8%; +3% and 0 at the median | no |
| look ahead, and descend again | +2.6% | no |
| that without branches, and remember the slots | -0.9% | no |
| and prefetch the next request's chunk | -1.6%; a read -10% | no |
| and the timers, and the payer's account | -0.9% | no |

[The patch](look-ahead.patch) applies to `b2c32617`, and has the measurement, `TestPaired`.

Whole versions, linked into one program and taking turns, gave these medians in µs for a write:

| `b2c32617` | with the tallies | and the trims |
| --- | --- | --- |
| 7.76; 8.11; 7.57 | 8.12; 8.27; 7.73 | 7.91; 8.16; 7.61 |

So the trims about pay for the tallies, and applying is no cheaper than it was. Keeping the census's memory from one pass to the next, and prefetching in it, gained nothing that could be measured.

## A whole group

Nine cheap replicas on a quiet machine, with 500 MB, disks in memory, limited rights, and `grid`, in turns. The runs had 15 s at 50,000 ops/s, and then 10 s at 100,000. No answer was wrong.
"After" has all that day's other changes, **and the rarer savepoints.** The host was busy in the first pair, and most in the run of `00e228b`.

| | `00e228b` | after | aim |
| --- | --- | --- | --- |
| 50,000: µs an operation | 207; 177; 169 | 182; 167; 162 | 0.8 of the first, **missed** |
| p99, ms | 92; 73; 71 | 75; 70; 67 | 55, **missed** |
| 100,000: failed | 81%; none; none | 45%; none; none | none, **missed** |
| p99, ms | all; 274; 225 | all; 352; 244 | 150, **missed** |
| µs an operation | 557; 148; 147 | 238; 155; 148 | |

So at 100,000 nothing was gained. A replica then uses 1.7 of its two cores, and the rig's own wire 3.4 of its four, with a p99 of 10 to 16 ms late.
At 84,000 ops/s on separate machines the checkpointer was 29% of a replica. Over a third of that went in following chains through the index of blobs, which it does several times for each changed chunk. That is where to look next.

A second set, without the rarer savepoints, met a busy host. It had 12 s of `grid`, and then 10 s of `writes`, both at 50,000 ops/s. No answer was wrong.

| | `00e228b` | after |
| --- | --- | --- |
| `grid`: µs an operation | 173; 201; 201 | 160; 203; 200 |
| p99, ms | 72; 98; 93 | 67; 89; 89 |
| the host took | 0; 15%; 8% | 0; 10%; 12% |
| `writes`: failed | 53%; 40%; none, with a p99 of 598 | 84%; 37%; 94% |
| the host took | 0; 8%; 0 | 32%; 10%; 29% |

Only the middle pair of `writes` had like conditions. So its aim of a p99 of 100 is **missed,** and a loss against `00e228b` is neither shown nor ruled out. The renewed profile's own gain was not measured.

## What rarer savepoints cost

In `BenchmarkWear`, with `-wear-seconds 240 -wear-scale 4`, they wrote 10.23 MB/s against 10.17, with 15.6 syncs a second against 17.9. The machine was too crowded to time that.

A start replays the log since the last savepoint, so that log is longer. It reads no more chunks that the load would not have wanted at once.
A load that only ever changes the same 6,000 to 18,000 chunks now gets savepoints only at checkpoints, as one with fewer always did.

*Since then* rarer savepoints were taken out again, and are kept as [a patch](rarer-savepoints.patch). With them `TestSalvagePrefersAnOlderCheckpointAndItsLogToOneThatIsUnfinished` could not set its case up, since the
survivor's checkpoint fitted its full disk. Other sizes of that disk pass, but not in any order, so to pick one would have been to tune the test. The gain was about 15% of the checkpointer, or 2 to 4% of a replica, and a start's replay was longer.
