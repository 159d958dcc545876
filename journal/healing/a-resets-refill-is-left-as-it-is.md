# A reset's refill is left as it is

2027-01-10

**Problem.** After five of nine are wiped, the first write should come within 1.15 times the state's time on one link. It took about 1.4.

**How we knew.** Each fetcher printed what it got from each peer, once a second. The four sources' links were full, and the five sent each other nearly a third of what they got. Now and then a source's reply came over a second late,
for a cause that we did not find, and the fetcher then avoided that source.

**Options.**

- *Deal* ([the patch](deal-out-the-sources.patch)): the first fetcher asks all sources, and each of the others only its own share of them.
- *Give way* ([the patch](large-windows-give-way.patch)): in a reset, the larger a connection's window, the less delay it may add. Windows grow by a factor, so they never even out by themselves.

Nine replicas shared four cores, with 40 MB, links of 20 Mbit/s and 300 ops/s. A fetcher receives 47 MB, which takes 18.8 s, or 19.9 with the packets' headers. Each row is one run.

| | the host took | from the reset until one replica is whole, s | first write, s |
| --- | --- | --- | --- |
| as it is | 8% | 20.6 | 23.3 |
| as it is | 24% | 22.7 | 26.1 |
| *give way* | 7% | 19.3 | 22.4 |
| *give way* | 34% | 21.2 | 25.6 |
| *deal* | 36% | 26.9 | over 27 |

**Choice.** Neither. On a calm machine the first fetcher's link is already full, and about 3 s go to the start, the reset and the load, which count for little at 2 GB. *Give way* gained about 6% of the fetch in both pairs.
But it lets a large window add little more than 10 ms, and [a busy machine's own delays](refill-from-memory-in-the-links-spare-time.md#a-wiped-majority) have stopped a refill at that before.

**Wrong guesses.** That the replica which completes the majority had to be favoured. One gets ahead by itself. Under *deal* the first fetcher was not the first to be whole, and another had taken it for a source.

**Still open.** The target is missed: 1.24 times the fetched bytes' time, at this small size. Nothing was measured at 100 Mbit/s, or beside the refused calls of a full load.
