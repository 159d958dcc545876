# What a write costs

**Problem.** Every replica applies every write on one thread. A write cost 10 to 12 µs in a running
server, and 360,000 operations a second need about 2.7. We did not get there: it now costs about a third less.

**Method.** 8M records of 256 bytes, Zipf keys, a full history, roots included. The machine's load was
20 to 130 on 32 cores, and the same binary varied by a half. So the versions ran as live processes that
took turns at 15,000 writes, 40 to 80 times, timed by processor time. Figures are medians, and only those
of one run can be compared. "Cold" sweeps 4 MB through the cache between entries.

| µs for one | before | after |
| --- | --- | --- |
| `writes` mix, pipelined sessions, entries of 300 | 5.4 | 3.8 |
| `grid` mix, 1,000 sessions, entries of 40 | 5.9 | 3.8 |
| the same, cold | 7.8 | 5.3 |
| a read | 4.0 | 3.4 to 3.8 |
| scrubbing 5.75 MB (ms) | 1.5 | 1.1 |

Memory did not change (3.17 and 3.18 GB for the benchmark's process). In a real group of one replica, at
50,000 operations a second of `writes` in entries of about a dozen, applying took 7.5 µs a write.

## What paid

The first three went in together: 5.8 to 4.4 µs on `writes`, and 6.0 to 4.3 on `grid`.

- **An index of four levels.** It had two, and the upper one held 8,000 keys. Trimming history removed the
  first key of a page again and again, and each time moved all 8,000 twice: 5% of a replica's whole time.
  The upper keys also shared no prefix, so that every comparison missed the cache.
- **Runs.** A compare-and-set found and proved its chunk three times, and hashed it a fourth. Inside
  `Store.Run` the last four chunks proved are trusted, changed in place, and hashed once when they are let
  go; a path is checked once, when it becomes dirty. [The store's notes](10-store.md) rejected this since
  the trust could last as long as the replica is idle. A run ends with its entry. A flip in that time
  reaches the responses' hash or the chunk's, so the root differs from the majority's and no reply
  leaves. A group of one has nobody to differ from, as with a flip in any buffer. Reads are not runs.
- **At most 64 records in a chunk.** A lease is 20 bytes, so a renewal walked past a hundred others. With
  no limit, 64 and 32, `grid` took 4.06, 3.75 and 3.66 µs. We took 64, which leaves records of 64 bytes
  or more, and so the memory and the checkpoints of most states, as they were.
- **Decoding in place** for puts, adds, renewals and the usual compare-and-set: 4.3 to 3.8 µs on `grid`.
  The generated code still decodes each message, and a fuzz test holds the two paths equal.
- **A session knows its highest number**, so a new write does not search the bucket. About 2%, within the noise.
- **The scrubber proves a path once for 16 chunks.** It now reads 5 GB/s; fetching the next chunk ahead
  gained nothing.

## What did not

- **Looking ahead**, tried twice more. We took 16 keys down the index abreast, and sent for each chunk one
  request early: 5% warm and nothing cold, for 170 lines. Spreading that fetch over the request before gave 6% on
  `writes` and lost on `grid`. The time stayed in the prefetch instructions. Our guess is that they wait for
  address translation, which is slow in a virtual machine.
- **A search of the index without branches**: 4 to 7% slower.
- **Prefetching past the second-level cache** (`PREFETCHNTA`): 12% slower. `T0` was 3% better than `T1`, and stayed.

## What is left

The profile is flat: finding the chunk 17%, waiting for it 12%, all hashing 15%, history 12%.

- **Huge pages for Go's heap**, where the index and the tree are: 9% warm and more cold. In the real replica
  (one run each) applying fell by 14% and the whole process by 8%, in the same memory. That is a setting for the
  process, not for the store.
- Not built: a sum for each record, since a chunk's name is the hash of all its bytes and a write would still
  read them all; and chunks of 2 KiB, which were a fifth faster but cost 8% more memory, which we do not have.

**Since then.** The heap [has huge pages](57-cost-of-a-call.md).
