# A refill is served from memory, compressed, and with two requests waiting at each source

2027-01-08

**Problem.** A refill should take at most 1.3 times its floor, the state over the spare rate of the slowest link or disk, and no request should fail meanwhile.

**How we knew.** With four of nine wiped on cheap machines, under `grid` at 50,000 ops/s, 26% of the run's requests failed. Every request then needs all five sources, and the refill filled their links.
By arithmetic, a source with no page cache could not have kept up either: 100 Mbit/s is 4,400 chunks a second, each in two or three pieces, on a disk of 3,000 reads a second.

**Options.** Each row is one run, with 150 MB of keys and 32 MiB of history, about 235 MB of chunks.

| build | failed | p99, ms | whole after, s | MB fetched |
| --- | --- | --- | --- | --- |
| before | 26% | | 57 for the first two | 273 |
| compression, and a window of four short requests ("checkpoint: size a fetch's window…") | 13% | | 52 to fetch | |
| that, but two requests at each source, and the transport paces the repair lane | 10 of 4.2 million | 219 | 43 | 203 |

The last build also had new rules for admission and for stragglers, so the gain is not the pacing's alone. Its ten failures fell due as the four lost power. Of the 43 s, 34 were the fetch and 9 the replay.
The floor was about 44 s: we estimate that each source had 34 Mbit/s to spare, and five fed four.

**Choice.** The last. The transport keeps the queues short, since it sees them within a round trip. The fetcher's window only keeps every connection busy.

**Wrong guesses.** That the fetcher could keep the queues short by itself. It knows time only in ticks, and a window so small left each connection idle after each reply.
And then that a larger window cost nothing: at 1 Mbit/s it took longer than a reply is waited for. It starts small now, and shrinks when replies are slow.

## A wiped majority

| five of nine, at 50,000 ops/s on offer; one run each | the floor, s | all serve, s |
| --- | --- | --- |
| 200 MB, cheap, the short window and no pacing | about 38 | 55 |
| the same, as built | about 38 | 53 |
| 2 GB, no caps, files in memory | | 14.9, and the first write after 12.6 |

The clients' refused calls take 43 Mbit/s of each link, which the floor allows for. The fetch used only two thirds of the rest, and we do not know why. The rig's wire ran 7 ms late, which the pacing may take for a queue.

*Since then* we found that it did. With the machine's own delays above 8 ms, every connection stays at its least window. During a reset, when nobody is served, repairs may add 40 ms.
With 150 MB, the first write then came after 27.6 s in place of 42.7 (one run each). The floor was about 25 s. Other repairs [measure those delays](repairs-rest-together.md).

## Each part

- **From memory.** A request names each chunk's slot. The source borrows a snapshot of its live state, with no tree, and sends a chunk from there if the hash is right. What has changed since the checkpoint
  comes from disk. Holding the checkpoint itself in memory would keep most of the state twice. The gain is shown only by a test, since the rig's replicas have all the page cache that they want.
  Late in a long refill under load most chunks have changed, so the disks are then needed after all.
- **Compression.** Snappy took 62 MB to 51. Messages of 256 KiB or more, which only a fast link asks for, stay plain.
- **Several checkpoints are kept for peers,** while all that is pinned comes to under 2.25 times the state. Before, replicas that settled on different ones lost all but the first. Shown by a test only.
- **The window** is a little worse in the model of eight who fetch from one: 384 ticks and 1.5 copies from the source, against 359 and 1.4.

## At 20 GB

No such refill was run. The log that gathers is about half of the state, whatever its size, so 22 checkpoints pass, against a limit of 64. That holds since the work between checkpoints grows with the state.
The hour's 360,000 entries are under half of those that a replica may keep.

In the simulator, a majority whose refill outlasts the leader's wait of two minutes does converge, but **with a second reset**. Having the founders refuse one for as long as blobs
arrive did not prevent it, so the cause is open. Three real replicas with 140 MB on links of 4 Mbit/s, two of them wiped, had not finished after 507 s, against a floor of about 390. That was before the window could shrink.

## Not built

Replaying the log while the checkpoint comes, with chunks fetched as the replay needs them, would save the last fifth. It needs the index of keys from a peer, and so a new message.
