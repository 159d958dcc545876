# Votes and entries go to all peers before any batch does

2027-01-08

**Problem.** At 50,000 ops/s the median wait was 46 ms, against a target of 45.

**How we knew.** A hop of 5 ms took an entry 7.1, and a vote 8.4. A replica's batch for one round has 3 kB, and its eight copies keep a link of 100 Mbit/s busy for 2.5 ms. Each vote travelled behind a batch, and
so did each entry, since the leader cut a batch of its own in the same step.

**Options.** Nine pinned replicas, `grid`, 100 MB. Each row is one run of 6 s, and each includes the one above. Times are in ms, and those within the group are medians.

| 50,000 ops/s | entry heard | sealed | a batch of reads | p50 | p99 | µs an operation | peers' packets an operation |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one frame a round | 7.1 | 17.7 | 22.0 | 45.6 | 69.6 | 140 | 0.59 |
| batches in a second frame, and each replica begins with the next seat | 6.1 | 16.9 | 18.3 | 43.0 | 72.7 | 153 | 0.71 |
| the leader's batches go with its vote, and not with its entry | 6.3 | 15.5 | 17.4 | 42.0 | 70.7 | 149 | 0.74 |
| **100,000:** one frame | 13.7 | 39.4 | 50.2 | 91 | 246 | 131 | 0.44 |
| both changes | 13.0 | 35.8 | 39.9 | 85 | 180 | 126 | 0.49 |

**Choice.** Both. They cost 7% more processor time at 50,000, and 2% more packets in all, since more replies are in time to carry TCP's acknowledgement. Batches that fit in a packet stay in the one frame.
So do all while a batch is answered within 16 ms, or takes over 64: the first has nothing to gain, and the second is short of something else. The rows above were run without that limit.

**Wrong guesses.** That the entry would be heard in 8 ms at 100,000. There the links are three quarters full, and it waits behind clients' replies just as well.

## What a link carries

A replica's bytes out at 100,000 ops/s, counted by kind.

| | Mbit/s |
| --- | --- |
| batches: 56 bytes an operation, of which 45 are values | 39.9 |
| replies to clients, with their packets' headers | 27.9 |
| bare acknowledgements to clients, whose replies take over 40 ms | 7.1 |
| headers of peers' packets, and TLS | 4.1 |
| heartbeats | 1.1 |
| heartbeats with a status | 0.6 |
| entries; the leader alone sends 2.5 | 0.3 |

So the target of 75 is missed by 6, and no message between peers can make that up. Only replies within 40 ms would.

## At full size

With the limit, and the day's other gains, one run of 30 s at 2 GB and 50,000 ops/s had a median of 42.5 ms and a p99 of 64. At 100 MB, `grid` at 100,000 had 82 and 156, and `writes` at 50,000 had 83 and 154. None failed.
