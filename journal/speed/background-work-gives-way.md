# The checkpointer gives way to requests, while the process is busy

2027-01-08

**Problem.** At 2 GB and 50,000 ops/s, p99 rose from 70 ms to 110 or more for a second or two in every twelve. And on [separate machines](../results/README.md) a replica has less than one core,
of which the checkpointer took as much as the state machine.

**How we knew.** Twelve seconds is the time between two checkpoints. In a timeline of each actor's work, every replica's checkpointer then ran without a pause, and all at once, so no majority was spared.

**Options.** (1) A thread of low priority. (2) The checkpointer rests after each step, for as long as that took. (3) It sleeps 1 ms after each 0.4, while the state machine has work. (4) A fourth processor for Go.
(5) Copy less at a savepoint's cut, which holds up the state machine itself.

**Choice.** 1, 4 and 5. The thread [had been removed](applying-waits-for-memory.md), since other programs could starve it while a collection waits for it. So it is used only while the process gets
0.4 of a core, and other programs take under half of its cores. Nor is it used in a repair or a cold start, when requests wait for the checkpointer.

**Wrong guesses.** That priority would end the peaks on two cores. It matters where cores are short, and on two it gains a tenth. And that a process which gets 0.4 of a core
is not starved. Beside two busy loops on each of its cores one got 0.55, and writes stalled for 162 and 226 ms, against 39 and 48 at the usual priority. With the second condition the thread
went unused there, and the stalls were 50 and 139 ms, on a machine that was by then three times as crowded.

## Numbers

The options took turns within one run, on all replicas at once. Each table is one run.

One replica on one core of a busy machine, with 1 GB, rounds of 10 ms and 35,000 ops/s of `grid`, for 42 s each:

| ms | p50 | p99 | the worst second's p99 |
| --- | --- | --- | --- |
| before | 27 | 451 | requests failed |
| **nice 8** | **14** | **104** | **215** |
| a rest after each step | 19 | 176 | 417 |
| short sleeps | 24 | 356 | requests failed |

Nine cheap replicas on a quiet machine, with 2 GB and 50,000 ops/s, for 26 s each:

| ms | p50 | p99 |
| --- | --- | --- |
| before | 47.6 | 100 |
| nice 8 | 47.1 | 96 |
| four processors | 46.1 | 90 |
| **both** | **47.6** | **87** |

**The peaks ended** when checkpoints also became rarer and cheaper, and their writes paced. With that, [a guided compiler](a-profile-guides-the-compiler.md) and the hour's other changes,
a run of 60 s had a p50 of 42.5 and a p99 of 63.0. One second had 113, when three replicas were slow at once, and the next worst had 72.

At 100,000 ops/s for 25 s none failed, but p50 was 80 and p99 242, against an aim of 100. The state machine then has work for 78% of the time, and a core for 62%, so a stall of 0.1 s takes a second to make up.
In both runs, at least ten of the sixteen worst quarters of a second came with a collection on the slowest replica.

## The cut

A cut copied 6,000 chunks that had left the cache. Most had changed once, so the store keeps that one change beside its copy from before, and the checkpointer joins them.
In a store of 800 MB under Zipf's law a cut took 3.6, 4.2 and 4.3 ms, against 7.1, 8.6 and 9.0. The copies lie in pooled pieces of one size, which took their garbage from 14 MB a second to under 3.

## What gained nothing

- **Prefetching for the scrub past the caches** (`PREFETCHNTA`), so that it would not evict what applying needs: 76.4 ms of applying in each 250, against 76.3.
- **Prefetching each level of the index:** 76.8.
- **Hashing a chunk in pieces,** with a piece of the next prefetched between them: 1.1 to 1.4 µs for a scrubbed chunk, against 1.0. Hashing the slabs in order takes 0.27, but checks no index.
