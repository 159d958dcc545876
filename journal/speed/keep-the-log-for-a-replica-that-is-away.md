# The log is kept for a replica that is away, which fetches it from several peers

2027-01-08

**Problem.** Four replicas that were paused for 6 s under 50,000 ops/s had not caught up 9 s later, and 4 to 13% of all requests failed from the moment that they resumed.

**How we knew.** A trial build sampled each replica four times a second. The clients stay with the other five, whose links out carry 52 Mbit/s, and 72 once the four get new batches again.
So about as much is left for catching up as the log grows by. Repairs took the links to 95, and to 98 when clients sent copies. Reading the code gave three more causes.

| cause | change |
| --- | --- |
| Each repair connection kept 12 KiB in flight however long the queue was. Four made 20 Mbit/s. | They share that floor (`transport/paced.go`). |
| The log was trimmed 5 s after the next checkpoint. A replica then needs every chunk that has changed: about 600 MB for 20 s at 2 GB (estimate), where the log has 60. | The leader names no new base while that would cost a replica its log (`proposals.go` `spareLog`). |
| A reply of 1 MB takes over a second, and was asked for again after 0.2 s and 1 s. | While a majority works, the wait goes by the bytes that are missing (`fetcher.go` `spareTime`). |
| A gap was filled from its top, by one peer at a time, so nothing was applied until all had come. | An entry is fetched by its position, which splits the gap (`fetcher.go` `splitGap`). |

**Options.** There are two ways to keep the log.

- Each replica keeps records below its anchor, and a replica tries those before a checkpoint. That never lengthens a replay. But the rules for what a log lacks, on which resets rest, would need a second case. Not built.
- The leader waits with the base. It already did, for 5 s.

**Choice.** The second. The log may grow to the size of the state, to 512 MiB, or to that of eight checkpoints, whichever is least: about 90 s at 2 GB. A replica that stays away costs that once.
Meanwhile a replica whose savepoint fails has up to nine times as much to replay.

**Wrong guesses.** That the repairs were too meek. They were too bold. We also first split a gap by fetching a whole record, whose reply waited behind megabytes, and was asked for ten times a second.

## Figures

Nine replicas on the rig, `grid` at 50,000 ops/s. Four are hit, with the leader, for a third of the run. These are single runs, and the changes were timed only in pairs.

| fault | changes | failed | worst p99 of a second after the fault, ms | the five's links out, Mbit/s |
| --- | --- | --- | --- | --- |
| paused for 6 s, 100 MB | none | 4.5%, 10% | over 1% fail | |
| | the log is kept, and gaps are split | 0.01% | 455 | 95 |
| deaf to their peers for 4 s, 100 MB | the same two, while the host took 1.4% | 4.8% | over 1% fail | 98 |
| | all four | 2 requests | 170 | 90 |
| paused for 20 s, 2 GB | all four | 147 of 3 million | 166 | 91 |

The last run's p99 was 133 ms, and writes stalled for 195. The four had the log 24 s after they resumed, and were a few seconds from having applied it when the run ended, 6 s later.
A stock client tries five other replicas at random, so a few requests of the first second meet only victims, and time out.
