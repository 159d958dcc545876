# The store: chunks that prove themselves

**Problem.** Every replica must reach the same root after each log entry, hold 2 GB in little more than
2 GB, and never serve a byte that rotted. A hash that is cached stays right while the memory under it
changes, so the real bytes have to be hashed at every use.

The *store* is the ordered map that holds the state in memory. It keeps runs of sorted records in *chunks*.

## Choices

- **Chunks sit in numbered slots under a tree of fixed shape** (16 children, 6 levels). A tree over
  keys would change shape with each split; over slots, a write dirties six nodes of 256 bytes. A new
  chunk takes the lowest free slot, which a replica loaded from a checkpoint can work out too.
- **Every chunk is proved up to the root**, for writes as well as reads. After the first writes of an
  entry the upper nodes are dirty and the climb stops early, so at first we built no cheaper mode.
  A node is checked when it becomes dirty, so damage is not folded into the next root.
- **Go's bounds checks are our checks.** The index and the allocator are full of numbers that may be
  nonsense. A failed bounds check is caught at the exported method and becomes `errCorrupt`. This could
  hide a bug, so tests without faults fail on any error. A visitor's panic is not caught.
- **Chunks take only the room they need**, in classes 128 bytes apart. Fixed pages would be about 70%
  full after random inserts. The scrubber moves stray blocks forward, so emptied slabs go back to the
  system.
- **A snapshot copies the tree and shares the chunks.** The reader publishes one number, the slot that
  it has reached, and the owner frees old versions below it. There is no lock for a flipped bit to jam.

## Measured

`go test -bench Store ./internal/store`: 8M records of 256 bytes, one thread, on a busy machine (load
average 10 to 45 on 32 cores), so differences under 10% mean little. A write is Get, Put, an append to a
history that is trimmed from the front, and a new root every 100. Memory is slabs plus heap over data.

| chunk, filled at random | write, Zipf | get, Zipf | snapshot | scrub | memory (filled in order) |
| --- | --- | --- | --- | --- | --- |
| 2 KiB | 4.0 µs | 2.3 µs | 8.6 ms | 3.4 s | 1.18 (1.13) |
| 4 KiB | 5.0 µs | 2.6 µs | 4.6 ms | 1.9 s | 1.09 (1.07) |
| 8 KiB | 5.2 µs | 2.8 µs | 1.9 ms | 0.9 s | 1.10 (1.08) |
| 4 KiB, final, a later run | 3.2 µs | 2.0 µs | 2.4 ms | 1.7 s | 1.09 (1.07) |

We chose 4 KiB: 2 KiB costs too much memory, and 8 KiB doubles what a checkpoint writes for each
changed record. The aim was 300,000 writes a second; the final runs gave 316,000 (filled at random) and
274,000 (in order).

## What did not pay

- We guessed that cache misses were nearly all of the cost, and wrote `Prefetch(keys)` to overlap them
  across a batch. The best of seven runs went from 3.24 to 3.08 µs. It was removed. Hints inside one
  lookup did more (3.55 to 3.15 µs, run side by side), and stayed.
- A fast path for short lengths in the record parser gained 3%, within the noise. Removed.
- At first Put hashed its chunk again even just after a Get of the same key, since skipping that would
  leave a window, as long as the replica is idle, in which a flip gets a fresh checksum. [Later](31-apply.md)
  we closed the window at the end of each entry, and within one a chunk is now proved once. The figures
  above are from before that.
