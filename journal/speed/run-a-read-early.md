# A read runs early, on the state that will probably be its point

2027-01-08

**Problem.** A read needs two hops, a probe and its echo. Beside writes it took three or more: it waited for an entry that was newer than it needed, and then for that entry's seal.
[Applying on accept](apply-on-accept.md) made that worse on long links.

**How we knew.** In `BenchmarkRounds`, with hops of 5 ms, reads took 20 ms and writes 22. With hops of 20 ms reads were slower than writes.

**Options.** For the point:

- Count the reader's own head as it was when the read came. That head must then be signed, with its ballot and incarnation. Not built.
- Count again while the read waits, and take any lower point. Any majority is as good as another, so the proof does not change.

For the state:

- Read the sealed state, from copies of the chunks and nodes that tentative entries have changed. That needs a second way to prove a chunk and to find it, in a store whose chunks are about to become cold. Not built.
- Read the sealed revision from the history, as a trial did. That is not proved against the sealed root.
- Run the read just before the state moves on from where its point will probably be, and judge the result when the point is known. The guess is as far ahead of the probe as the last read's point was.

**Choice.** The second and the last. The falling point took p99 from 30.5 ms to 25.8. Eight probes in place of four did nothing there, and took it from 107 to 91 with hops of 20 ms.
Early reads took p50 from 20.1 to 15.6, or from 25.2 to 17.5 on a busy machine ([the table](one-clock-for-the-group.md#each-step-by-itself)). The floor is two hops and a wait for a frame at each end.
A read is still proved against the root of the state that it ran on, and still leaves only under a seal.

**Wrong guesses.** We thought that running the reads before the next entry within one step would be enough. It is only if a round is longer than a hop and a sync.

## What it costs

A guess that is too low runs the batch twice, and charges its clients twice. So an early batch gets only rations, and is given up at the first request that needs more. A batch with one large read
therefore gains nothing. How often the guess fails under real jitter has not been measured.
