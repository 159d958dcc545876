# Applying stays one request at a time, with less garbage and fewer passes

2027-01-08

**Problem.** Every replica applies every write, so the applying thread and the collector bound the peak. A write took 9 to 11 µs, against an estimated floor of 5, and at 100,000 ops/s two cores were full.

**How we knew.** From a follower of nine at 70,000 ops/s of `grid`, with 400 MB. Of its 1.2 cores, the state machine took 0.46, the clients' loop 0.23, the checkpointer 0.21, the collector 0.05 and the node 0.05.
It made 150 MB of garbage a second, and marked for 40 to 75 ms in every 700.

**Options.** (1) Allocate nothing for a request. (2) Prove the meta once for a batch of reads. (3) Reuse the memory of undo steps and cuts. (4) Look a batch's keys up side by side, and prefetch.
(5) Hash each chunk once for an entry. (6) Renewals as one list. (7) A cheaper scrub and tick. (8) A second thread for reads or the scrub.

**Choice.** 1, 2, 3 and 7. The fourth was built, and removed. The roots and the charges are those of format 2, which `TestTrafficGivesTheRootsAndChargesOfFormat2` pins.

**Wrong guesses.** We took allocation for 4% of applying, from its line in a profile; removing it gained three or four times that. We took the collector for the cost, and it is a twentieth of a core: **savepoints cost five times as much.**
And we were sure that prefetching, which had [failed three times](verify-a-chunk-once-for-each-entry.md) in benchmarks, would pay in a real replica, whose caches are cold.

## The roofline

A compare-and-set must bring in a chunk of 3 KB (0.4 µs), hash it twice (0.5), hash three nodes twice (0.3), and write, hash and later trim its history (0.3). With one miss in the index that is 1.7 µs, and a renewal is 0.8.
`BenchmarkTraffic` takes 4 for the mix, and the follower above 7.5 for the same code. A lone replica, whose entries have a few writes each, takes 16. So about half of the cost is that the caches are cold at each entry.
The rest is flat: hashing 16%, copying 10%, the index 9%, waiting for the chunk 9%, unpacking 8%, history 11%, and all of protobuf 6%.

## Each change by itself

On a busy machine. *Paired* rows switched the change at every entry in one process, and repeat within 1%. The others are medians of seven, from processes side by side, and repeat within 15%.

| change | what | before | after | |
| --- | --- | --- | --- | --- |
| spare messages for responses | a write of `grid`, µs; two runs | 4.8, 5.0 | 3.8, 4.2 | four allocations to none |
| the same | a read, µs | 5.2, 6.8 | 4.7, 4.8 | |
| the meta once, and decoding in place | a read, µs | 4.8 | 3.1 | before [reads ran twice](../bugs/a-flip-after-a-chunks-proof-got-a-valid-checksum.md) |
| those, and reads that run twice | nine replicas at 70,000 ops/s, µs an operation | 164, 152, 156 | 145, 156, 149 | quiet machine |
| seeking by eight bytes of each key | a write, µs | 4.25 | 4.16 | paired |
| one copy of a chunk that changes its size class | a write, µs | 4.25 | 4.24 | paired; 1% on `writes` |
| the scrub descends once for a page of the index | 384 KiB, µs | 169 | 157 | paired |
| and prefetches the next chunk in three pieces | | 157 | 140 | paired |
| the checkpointer prefetches chains a piece at a time, and `Diff` passes over equal records | `BenchmarkWear`, seconds in `Step`; small pages, and huge | 45.6; 28.3 | 40.4; 26.6 | single runs |
| huge pages beyond the heap's first 320 MiB | the same | 30.5 | 26.6 | a single run |

Not measured after the change: keeping six undo steps in place of one, which had made 18 MB of garbage a second; and one pass over the timers with no look-up for those just swept, which were 0.35 ms of a tick's 0.86.

## Together

Nine cheap replicas with 300 MB, on a quiet machine, in turns, for 8 s each. No request failed. "After" also has that hour's other changes, of which the reuse of the cuts' memory matters most. Each cell is p50 and p99 in ms, and µs for an operation.

| `grid` | 85,000 ops/s | 85,000 | 100,000 |
| --- | --- | --- | --- |
| with only the first three rows above | 72, 188; 150 | 63, 143; 137 | 78, 145; 131 |
| **after** | **67, 133; 134** | **65, 106; 124** | **73, 130; 119** |
| that, with a savepoint every 12,000 chunks | 71, 152; 138 | 63, 123; 119 | 75, 152; 119 |
| or with the checkpointer's thread at nice 8, and four processors for Go | 63, 103; 123 | 62, 95; 120 | 71, 120; 121 |

**The aim of 100 ms at 100,000 is missed.** Rarer savepoints save a twentieth of the disk's bytes, but their bursts are longer, and so is the tail. The low priority ("server: try a checkpointer of low priority") gains a tenth.
It was removed, since on a machine with other work such a thread can starve while it holds a lock that the state machine needs, or while a collection waits for it. That was not tested, nor were its two halves measured apart. **Since then** [it has come back](background-work-gives-way.md).

## The peak, and 10 GB

Single runs of 10 s, in turns: nine replicas of two cores, no caps, disks in memory, 200 MB, 1,000 plain connections, and 8 cores for the load. Keelhaul had 12,288 requests in flight, and etcd 1,024, or 16,384 for `reads`.
Neither number was tuned again. Five other cores were loading the 10 GB below. No answer was wrong.

| ops/s served | etcd | Keelhaul | ratio | aim | |
| --- | --- | --- | --- | --- | --- |
| `grid` | 22,864 | 157,256 | 6.9 | 8, **missed** | 0.4% of requests got Unavailable |
| `writes` | 17,467 | 65,424 | 3.7 | 5, **missed** | 15.5% did, so fewer in flight may serve more |
| `reads` | 48,666 | 248,587 | 5.1 | 5 | the load's cores were full, and the host stole 6.7% |

One replica with 10 GB, three cores and a cheap disk served `grid` at 50,000 ops/s through Keelhaul's client, on an uncapped link, for 35 s. None failed, the worst second's p99 was 29 ms, and memory was at most 13.3 GB.
Then its power was cut. The first write came after 8.8 s, and four fifths of the load had not come back when the run ended, after 15 s. **20 GB was not run.**

## What lost

- **Looking ahead** ("kv, merkle: look a batch's keys up side by side, and fetch each chunk one request ahead"). Paired, the descent alone gained 4% on `grid`, and with the chunks 7%, or 9% on `writes`; on renewals it lost 2%.
  In three real replicas, nine paired windows ranged from a loss of 4% to a gain of 9%, with a mean of 4%. That is a hundredth of a replica, for 170 lines.
- **Restarting timers at the end of the entry** gained 3.6%, paired. It would be a second state of the timers for an undo to reckon with.
- **Remembering where each file is in the list** may gain the checkpointer another tenth. That is one noisy run, and it was left out.
- **Touching the pages of chunks two to four ahead** gained the scrub nothing.
- **Hashing a chunk once for an entry** was not built. All hashing is a sixth of applying, and an entry seldom comes back to a chunk after four others. A flip in any chunk of a long entry would also cost a load, where it is mended today.
- **Renewals as one list** would need a new kind of batch, since their order decides serial numbers and charges. An entry's 125 renewals fall in 450 chunks, so by arithmetic sorting saves one proof in eight.
- **A second thread** saves no work on two full cores. Reads are 0.03 of a core, and wait at most one entry.
