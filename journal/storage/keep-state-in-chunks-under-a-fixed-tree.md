# The store keeps records in chunks of 4 KiB, under a hash tree of fixed shape

2027-01-04

**Problem.** The *store* is the ordered map that holds the state in memory. Every replica must reach the same root hash
after each log entry, hold 2 GB in little more than 2 GB, and never serve a corrupt byte. A cached hash stays right
while the memory under it changes, so the real bytes have to be hashed at every use.

**How we knew.** Not recorded. The sizes were compared with `go test -bench Store ./internal/store`.

**Options.** The store keeps runs of sorted records in *chunks*. With chunks of 2, 4 and 8 KiB a write took 4.0, 5.0 and
5.2 µs, and memory was 1.18, 1.09 and 1.10 times the data. The hash tree could be over keys, and change shape with each
split, or over numbered slots, with a fixed shape. Chunks could be fixed pages, which would be about 70% full after
random inserts, or take only the room that they need.

**Choice.** Chunks of 4 KiB, in slots under a fixed tree, verified up to the root at every use. 2 KiB costs too much
memory, and 8 KiB doubles what a checkpoint writes for each changed record. The aim was 300,000 writes a second. The
final runs gave 316,000 (filled at random) and 274,000 (filled in order).

**Wrong guesses.** We guessed that cache misses were nearly all of the cost, and wrote `Prefetch(keys)` to overlap them
across a batch. The best of seven runs went only from 3.24 to 3.08 µs, so it was removed.

## The design

- **The tree has 16 children to a node, and 6 levels.** A write dirties six nodes of 256 bytes. A new chunk takes the
  lowest free slot, which a replica that has loaded a checkpoint can work out too.
- **Every chunk is verified up to the root**, for writes as well as reads. After the first writes of an entry the upper
  nodes are dirty and the check stops early, so at first we built no cheaper mode. A node is checked when it becomes
  dirty, so damage is not folded into the next root.
- **Go's bounds checks detect corruption.** The index and the allocator are full of numbers that may be corrupt. A
  failed bounds check is caught at the exported method and becomes `errCorrupt`. That could hide a bug, so tests without
  faults fail on any error. A panic in a caller's visitor function is not caught.
- **Chunks are allocated in size classes 128 bytes apart.** The scrubber moves isolated blocks forward, so emptied slabs
  go back to the system.
- **A snapshot copies the tree and shares the chunks.** The snapshot's reader publishes one number, the slot that it has
  reached, and the store's owner frees old versions below that slot. There is no lock for a flipped bit to jam.

## Measured

8M records of 256 bytes, one thread, on a busy machine (load average 10 to 45 on 32 cores), so differences under 10%
mean little. A write is a Get, a Put, an append to a history that is trimmed from its start, and a new root every 100
writes. Memory is slabs plus heap, divided by the data.

| chunk, filled at random | write, Zipf | get, Zipf | snapshot | scrub | memory (filled in order) |
| --- | --- | --- | --- | --- | --- |
| 2 KiB | 4.0 µs | 2.3 µs | 8.6 ms | 3.4 s | 1.18 (1.13) |
| 4 KiB | 5.0 µs | 2.6 µs | 4.6 ms | 1.9 s | 1.09 (1.07) |
| 8 KiB | 5.2 µs | 2.8 µs | 1.9 ms | 0.9 s | 1.10 (1.08) |
| 4 KiB, final, a later run | 3.2 µs | 2.0 µs | 2.4 ms | 1.7 s | 1.09 (1.07) |

## Other attempts

- Prefetch hints inside one lookup gained more than `Prefetch(keys)` (3.55 to 3.15 µs, run side by side), and stayed.
- A fast path for short lengths in the record parser gained 3%, within the noise. It was removed.

**Since then.** At first Put hashed its chunk again even just after a Get of the same key. Skipping that would have left
a window, as long as the replica is idle, in which a flipped bit gets a fresh checksum.
[Later](../speed/verify-a-chunk-once-for-each-entry.md) we closed the window at the end of each entry, and within an
entry a chunk is now verified once. The figures above are from before that change.
