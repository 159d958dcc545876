# Rounds grow slowly beyond 10 ms, and frames leave in the order of the seats

2027-01-08

**Problem.** [The rounds](one-clock-for-the-group.md) had never met nine pinned replicas. There they carry 50,000 ops/s near the target, but 100,000 only in some runs.

**How we knew.** A trial build logged each entry's stages on every replica. These are medians, in ms from when the leader made the entry, with 100 MB and 20,000 TLS connections.

| load | round | heard | stored | applied | sealed | a batch of writes, in all | at the client: p50, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `reads`, 50,000 | 9.0 | 6.6 | 7.9 | 7.8 | 15.3 | 24.6 | 37, 58 |
| `grid`, 50,000 | 10.0 | 7.2 | 8.4 | 9.4 | 17.7 | 27.9 | 45.6, 68.6 |
| `writes`, 50,000 | 11.8 | 12.3 | 15.9 | 17.8 | 36.5 | 55.5 | 86, 180 |
| `grid`, 100,000 | 12.3 | 12.7 | 15.8 | 21.2 | 37.9 | 55.1 | 87, 166 |

A hop is 5 ms. At 50,000 the tail is in applying, whose p99 is 11 ms later than that of hearing. In `writes` the log's own p99 is 66 ms, and links are 84% full. At 100,000 a hop has more than doubled, and applying
adds 8 ms, or 40 at p99. The node's goroutine takes 0.07 cores at either rate, of 0.7 and 1.4. So there is little to save in the rounds themselves.

**Options.** Each cell is one run of 10 s: p50 and p99, or the share that failed. The last two rows are from a later build.

| | `grid`, 50,000 | `grid`, 100,000 | `writes`, 50,000 |
| --- | --- | --- | --- |
| half of the time to seal, up to 10 ms | 45.6, 68.6 | 20% | 86, 180 |
| that, with four of Go's processors and a checkpointer of low priority | | 17% | |
| half, up to 16 ms | | 101, 209 | 104, 238 |
| that, with the same two settings | 45.1, 67.6 | 2.7%, while the host took 7% | |
| half up to 10 ms, then a quarter up to 16 | | 87, 166 | |
| that, and each replica sends from the seat after its own | 47.6, 73.7 | 24%; 84, 158 | 115, 2,228 |

**Choice.** The quarter. Long rounds saved a quarter of the frames and syncs, but cost 18 ms where they were not needed: a longer round makes a larger entry, which takes longer to seal.
The quarter leaves the usual round alone, and lengthens it in trouble. Single runs so near the limit do not prove that it helps.

**Wrong guesses.** That a hop is slow because all replicas send to the first seat at once, then all to the second. We staggered them (*server: send a round's frames from the next seat on*), and saw no gain.
The first seats usually lead, so the plain order probably serves the leader first. Sending to the leader first, and staggering the rest, has not been tried.

## Quick links, against the hub

| no delay and no caps | before the rounds | with them |
| --- | --- | --- |
| nine pinned replicas, 20,000 ops/s: p50, p99 | 5.1, 11.9 | 3.3, 9.5 |
| the same: µs an operation | 404 | 467 |
| one sequential client, three replicas on four cores: p50 | 3.4 | 2.5 |
| the same with nine | 5.3 | 3.4 |
| 16 such clients, three replicas: ops/s | 3,678 | 6,038 |

These are single runs of whole releases. Nothing waits longer, but a group with cores to spare spends 15% more of them.

## The links

At 100,000 ops/s a link carries 74 Mbit/s in and 80 out, and the leader's 83, against a target of 75. A reply that takes over 40 ms no longer carries TCP's acknowledgement, which costs 8 Mbit/s.
Leaving out what an entry repeats would save the leader under 2 (estimate), so it was not built.

**Since then.** [Votes go before batches](votes-go-before-batches.md), and the frames are staggered after all.
