# The fast paths together, and three runs of CI that failed

2027-01-08

## Against ad3443f

`ef793ad` has the loop for clients, one clock, apply on accept, packed batches, savepoints, patches and manifests.
`bench/measure` ran the two in turns on one 32-core machine: *cheap*, `grid` at 50,000 ops/s, 2 GB, 20,000 TLS connections, 30 s, disk images in memory.
No answer was wrong. The host took time from the first four runs, so only the last pair compares like with like.

| | stolen | failed | p50, p99, p99.9, ms | µs an operation | disk bytes for a byte, files not yet full |
| --- | --- | --- | --- | --- | --- |
| `ad3443f` | 34% | 97% | | | |
| `ef793ad` | 10% | none | 59, 147, 219 | 217 | 7.0 |
| `ad3443f` | 8% | 98% | | | |
| `ef793ad` | 8% | none | 53, 97, 130 | 186 | 6.5 |
| `ad3443f` | 0 | none | 59, 219, 287 | 246 | 10.7 |
| `ef793ad` | 0 | none | 47, 83, 114 | 161 | 6.3 |

That misses p50 45, p99 70 and 0.55 times the CPU. In the last run most seconds had a p99 of 65 to 74 ms, and about every tenth had 100 to 122.
Whatever recurs at that interval is the next thing to find. At 100 MB the p99 was 69.

## CI

- `fc60d17` failed on [a bug in the client](../bugs/two-excuses-of-a-slow-replica-added-up.md). Its other short, long, heavy and race tests passed. It was stopped there.
- `4a42b62`, which is that and two mends, and `ef793ad` then ran side by side, in the hope that one would pass. That was a mistake: the host was taking a quarter of the
  machine, the load average reached 519, and both failed in the long tests.

| test | failed in | how |
| --- | --- | --- |
| `TestCrowdOfWideRequestsIsServedInTurn` | both | in one, 50 of 100 writes had an unknown outcome, and 95 were applied |
| `TestRealGroup` | `ef793ad` | it converged after 35 s, against 30; every other check held |
| `TestPageFollowsAGroupThroughDoubtAndAReset` | `ef793ad` | a deadline in the browser |
| `TestMemoryUnderAttack`, half-sent JSON streams | `ef793ad` | 771 MiB, against 761; it began at 754 |

Starvation is the likely cause, and is not proved. On a quarter of a core the first passed four times in 63 s, where the code before the fast paths took 52 s.
So large replies have become about a fifth dearer on a starved machine.

## Two mutants that got away

The newer of two damaged checkpoints was no longer left half written by its story, and no seed of 4,000 reached a leader that must admit itself. Both got tests of the rule
itself. The second has a story too. **The first still lacks one.**
