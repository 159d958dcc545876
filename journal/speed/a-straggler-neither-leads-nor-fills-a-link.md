# A straggler does not lead, gets nothing queued, and catches up on what the clients leave

2027-01-08

**Problem.** The slowest 1% should wait under 300 ms through any fault of a minority. With four of nine on links of 2 Mbit/s for 4 s, 12% of `grid` failed, nearly all of it *after* the links were back.

**How we knew.** On the rig, at 50,000 ops/s and 100 MB, p99 had recovered to 126 ms during the fault. In each of the six seconds after it over 1% failed. The clients had moved to the other five,
whose links out were then 70% full. Up to 33 MB could wait for each victim, and the victims fetched besides. TCP fills a queue, waits pass 300 ms, and stock clients send copies.

**Options.** First, how to tell such a replica.

| option | verdict |
| --- | --- |
| A shorter timeout for the leader | No. A machine that runs for 10 ms in 100 is never silent for long, and a healthy one sometimes is. |
| The leader steps down when its state machine lags | Not built. A load of the state would cost an election, and a thin link shows late. |
| A score for each peer, which rises by the ticks that it is later than a majority | **Chosen** (`consensus/stragglers.go`). Slowness that all share, or that is the observer's own, scores nothing. |

**Choice.** A follower whose leader straggles acts as if it had none, provided that a prompt replica could lead. Stragglers get no pre-votes, since the first seats stand first and may be victims too.
In the simulator a starved leader, or one behind a growing queue, gives way within a second, with one election and a stall under 0.3 s. A new leader is left alone for 5 s, in case it is the leading that makes it late.

**Wrong guesses.**

- That silence and delay could be added up. The ticks' phases then hid a starved leader on five seeds of six. Silence has no such noise, and is scored by itself.
- That two ticks more than a majority is late at any speed, and that a score may last 2 s. When all links were full some replica always was that late, and a leader was deposed after the links had cleared.
  `TestLinksThatWereFullClearAtOnce` found that. A delay counts only beyond twice the majority's.

## What is sent to it

Nothing, while its lane has a backlog. The control lane's kernel buffer is cut to 64 KiB of unsent bytes, so that the backlog shows. Lateness alone will not do, since a replica that is only far away needs every batch.
A backlog alone will not do either: when all links are full, each batch that is dropped must be fetched.

## How it catches up

Huge batches were already paced by TCP's own measure of the queue. The repair lane gets the same window, with a limit of 8 ms in place of 40, and a floor of 12 KiB (`transport/paced.go`).
A few late batches take the data lane instead, since the group may be waiting for them. Batches of up to 32 KiB share the heartbeats' frame: at 8 KiB, those of a busy replica had begun to miss it.

## Figures

Nine replicas on the rig, `grid` at 50,000 ops/s, 100 MB. Four are hit, with the leader, for a third of the run. Single runs. The three changes were timed only together, and beside other gains in applying.

| | run | failed | stall, ms | worst p99 of a second after the fault, ms |
| --- | --- | --- | --- | --- |
| thin link, before | 12 s | 12% | 279 | over 1% fail in each |
| thin link | 18 s | 0.02% | 178 | 221 |
| starved, before | 12 s | 0.01% | 143 | 133 |
| starved | 15 s | 0.6% | 110 | 143 |
| killed | 18 s | under 0.01% | 239 | 190 |
| paused | 18 s | 10% | 238 | over 1% fail in most |
| starved, after [a fix in forwarding](../bugs/forwarded-writes-shut-out-a-replicas-own.md) | 15 s | one request | 109 | 94 |
| paused, after it | 18 s | 4.5% | 673 | over 1% fail in three, and then 373 |

**Still open.** When four paused replicas resume, the other five's batches wait 300 to 500 ms for about 3 s. The cause is not known. Few packets are dropped, and four that restart do no such harm.
One guess: they send their old batches again to the leader alone, and each survivor must fetch those before anything commits.

**Cost.** The victims of the thin link, the kill and the pause had not caught up 9 s later. They forward their requests meanwhile.

**Since then.** [The catching up](keep-the-log-for-a-replica-that-is-away.md) and [a straggler's own batches](fetch-a-stragglers-batch-at-once.md) have pages of their own. A new leader is [not always left alone](choose-a-successor-by-its-record.md).
