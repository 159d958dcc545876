# A chunk is verified once for each entry, and the store's index has four levels

2027-01-04

**Problem.** Every replica applies every write on one thread. A write cost 10 to 12 µs in a running server, and 360,000
operations a second need about 2.7.

**How we knew.** From profiles and a benchmark: 8M records of 256 bytes, Zipf keys, a full history, roots included. The
machine's load was 20 to 130 on 32 cores, and the same binary varied by a half. So the versions ran as live processes
that took turns at 15,000 writes, 40 to 80 times, timed by processor time.

**Options.** A deeper index, verifying a chunk once for each entry, and smaller chunks of tiny records together took
`writes` from 5.8 to 4.4 µs, and `grid` from 6.0 to 4.3. Decoding in place took `grid` from 4.3 to 3.8. Looking ahead
gained 5 to 6% at best, an index search without branches was 4 to 7% slower, and `PREFETCHNTA` was 12% slower.

**Choice.** The first four, and two smaller changes. **We did not reach the aim:** a write now costs about a third less.

**Wrong guesses.** We tried prefetching twice more after [it first
failed](../storage/keep-state-in-chunks-under-a-fixed-tree.md). It did not pay. We had also rejected verifying a chunk
only once, because the trust could last as long as the replica is idle. Ending the trust with the entry removes that
objection.

## Result

Figures are medians, and only those of one run can be compared. "Cold" sweeps 4 MB through the cache between entries.

| µs for one | before | after |
| --- | --- | --- |
| `writes` mix, pipelined sessions, entries of 300 | 5.4 | 3.8 |
| `grid` mix, 1,000 sessions, entries of 40 | 5.9 | 3.8 |
| the same, cold | 7.8 | 5.3 |
| a read | 4.0 | 3.4 to 3.8 |
| scrubbing 5.75 MB (ms) | 1.5 | 1.1 |

Memory did not change (3.17 and 3.18 GB for the benchmark's process). In a real group of one replica, at 50,000
operations a second of `writes` in entries of about a dozen, applying took 7.5 µs a write.

## What paid

The first three went in together.

- **An index of four levels.** It had two, and the upper level held 8,000 keys. Trimming history removed the first key
  of a page again and again, and each time moved all 8,000 twice: 5% of a replica's whole time. The upper keys also
  shared no prefix, so every comparison missed the cache.
- **Verifying once.** A compare-and-set found and verified its chunk three times, and hashed it a fourth. Inside
  `Store.Run` the last four verified chunks are trusted, changed in place, and hashed once when they are released. A
  path of the tree is checked once, when it becomes dirty. A run ends with its entry. A flip during the run reaches the
  hash of the responses or of the chunk, so the root differs from the majority's and no reply leaves. A group of one has
  no majority to differ from, as with a flip in any buffer. Reads do not use runs.
- **At most 64 records in a chunk.** A lease is 20 bytes, so a renewal walked past a hundred other leases. With no
  limit, with 64 and with 32, `grid` took 4.06, 3.75 and 3.66 µs. We took 64, which changes nothing for records of 64
  bytes or more, and so leaves the memory and the checkpoints of most states as they were.
- **Decoding in place** for puts, adds, renewals and the usual compare-and-set. The generated code still decodes each
  message, and a fuzz test holds the two paths equal.
- **A session knows its highest sequence number**, so a new write does not search the bucket. That gained about 2%,
  within the noise.
- **The scrubber verifies a path once for 16 chunks.** It now reads 5 GB/s. Prefetching the next chunk gained nothing.

## What did not

- **Looking ahead.** We took 16 keys down the index side by side, and prefetched each chunk one request early: 5% warm
  and nothing cold, for 170 lines. Spreading that prefetch over the request before gave 6% on `writes`, and lost on
  `grid`. The time stayed in the prefetch instructions. Our guess is that they wait for address translation, which is
  slow in a virtual machine.
- **Other prefetch instructions.** `PREFETCHNTA` bypasses the second-level cache, and lost. `T0` was 3% better than
  `T1`, and stayed.

## What is left

The profile is flat: finding the chunk 17%, waiting for it 12%, all hashing 15%, history 12%.

- **Huge pages for Go's heap**, where the index and the tree are, gained 9% warm and more cold. In the real replica (one
  run each) applying fell by 14% and the whole process by 8%, in the same memory. That is a setting for the process, not
  for the store.
- Not built: a checksum for each record, since a chunk's name is the hash of all its bytes and a write would still read
  them all. Also chunks of 2 KiB, which were a fifth faster but cost 8% more memory, which we do not have.

**Since then.** The heap [has huge pages](cut-cache-misses-and-packets.md).
