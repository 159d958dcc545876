# A broadcast, and the look at all connections, go in slices

2027-01-10

**Problem.** A gateway of one core has 16,700 watchers of one signal. While it tells them, renewals must still be answered: the aim is a p99 of 200 ms.

**How we knew.** With no fault, renewals had a p99 of 274 and 590 ms in two runs of `fleet`. The slow seconds were those of the dispatches. In the second run 60 reads and reports were refused as too old.
The loop served all woken calls before it read again, and a broadcast of 16 µs an event takes a quarter of a second, or twice that while garbage is collected.

**Options.** Single runs on a busy machine, with three replicas.

| option | renewals' p99, ms | the last controller has a dispatch, ms |
| --- | --- | --- |
| before | 274; 590 | 270 to 389; 315 to 623 |
| 256 watchers in each of the loop's rounds, and replies first | 82 | 262 to 442, and once 647 |
| The courier waits until each slice has been sent | not built: it would have to tell a busy loop from a client that does not read | |
| A loop of its own for watches | not built: a connection belongs to one loop, and one core would gain nothing | |

**Choice.** A watch's call is woken with `WakeLater`, and waits on a second list. The loop takes a slice of that between two reads, and then yields, since on one processor the link to the replica would
otherwise run only every 10 ms. The look that heals connections is sliced too. It has every call take a step, so it would have sent the rest of any broadcast that it met.

**Wrong guesses.** That renewals were slow because the load shared its cores. It had the same cores after the change.
