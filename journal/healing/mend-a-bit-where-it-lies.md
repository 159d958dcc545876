# One flipped bit is mended where it lies, and the scrub goes in order of key

2027-01-08

**Problem.** One flipped bit in the state cost [a load and a replay](../protocol/repair-memory-by-replay.md), with the replica out of service meanwhile. And the scrub, which
hashes all memory every 10 s on the applying thread, took 18% of that thread at 2 GB. At 8 GB it filled the thread, and 4% of requests failed.

**How we knew.** A study of growth gave those shares. On three real replicas with 200 MB and no load, four rounds of three flips in a replica's chunks cost
four loads, of 0.3 to 0.4 s each. A load grows with the state and the log.

**Options.** For the bit: (1) try each bit against the hash above; (2) keep an error-correcting code for each chunk, which every write would pay for; (3) read the chunk
from the disk, which has it only if it has not changed since the checkpoint. For the scrub: (4) cap its rate; (5) hash on another thread; (6) change its order.

**Choice.** 1, 4 and 6. What passes the search has the hash that was wanted, so nothing is trusted that was not before. The mend goes from the root down, since the flip may be in the
hash. It charges no work and changes no hash, so no peer can tell. The same flips as above cost no load, and the replica never left `serving`.

**Wrong guesses.** We took the scrub for hashing, and planned to move that to another thread. The profile had hashing at 35%, and cache misses in the index at 43%. Only the owner
can read the index, so a second thread would have left most of the cost where it was.

## The scrub

`BenchmarkStore`, three million records, one pass on one core of a busy machine, two runs each in turn:

| seconds for a pass | filled at random | filled in order |
| --- | --- | --- |
| in order of slot | 0.83, 0.74 | 0.24, 0.25 |
| in order of key, two descents, prefetching the whole next chunk (other runs, against 0.71 and 0.96, and 0.24 and 0.30) | 0.48, 0.57 | 0.29, 0.36 |
| one descent, prefetching 1,536 bytes | 0.44, 0.72 | 0.28, 0.27 |
| **one descent, prefetching 512 bytes** | **0.42, 0.40** | **0.27, 0.28** |

So it halves the cost for a state that has grown at random, and **adds a seventh for one that was written in order**, whose slots were in order of key already.
A pass first goes through the slots, for the tree and the free list, which costs 16 bytes of budget each.

The cap is 250 MB/s, which by these figures is about an eighth of the thread. It was not run on a state above 2.5 GB. Its price is in Lemma 10: at 20 GB, damage that nothing reads
lies for 80 s. **The second thread was not built.** It could take about half of what is left. It would hash copies of chunks while the owner changes and unmaps them, so it could
only name suspects, and would need a guard of its own.

## Traps

- A trial mended after `climb` had failed, and climbed again. But a climb marks each node dirty as it passes, and the second would stop at the first of those, leaving the nodes above it clean and
  the root stale. So the mend is inside the climb.
- The trial moved the mended chunk to a new block. That frees bytes which a caller of Get may still hold. One byte is written in place instead, which also mends a snapshot that shares the chunk.
- The search costs the square of the length, so it stops at 16 KiB. Longer values, two bits in one chunk, the root, the index and the allocator still cost a load.
- A mend could hide failing memory, so each is logged, and counts towards `KeelhaulRepeatedDamage`.
