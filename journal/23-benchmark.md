# A benchmark that checks every answer, and is fair to etcd

A run with one wrong answer has no speed, so the benchmark has to be a checker too. And it shares
one machine with nine replicas, so what it spends is taken from them.

## Checking without a history

A linearizability checker needs the whole history: three million operations a minute, with over a
twentieth of the reads and writes on one key. We check each answer as it comes instead, against 24
bytes for each key and one floor for the stamps (`internal/bench/ledger.go`). Two rules do most of
the work. A reply's index is never below that of a reply received before the request began. And a
reply at index I shows every change up to I that anyone has seen. Together they forbid a stale read.

The rules use only answers already received, never a list of what was sent. So they stay sound when
another load process writes the same keys, and when an abandoned copy of a request lands late.

The price is that they are not complete. They miss a lost put that is overwritten before anyone
looks, a stale read that only another load process could know to be stale, an old value under a new
index that nobody else has seen, and a double add on a counter that also has an add of unknown
outcome. A watch that falls silent is reported as behind, not as wrong, since it may only be slow.
After a new epoch the counters are not added up, and the report says so.

A fake group that tells 22 different lies shows that the checks can fail. Its first version told
some lies in two places at once, so that either of two checks could fire; the test then named the
wrong one. The lies were split, and a dropped put may now be caught by a read or by a compare-and-set.

etcd is held only to its own promises: it stamps a renewal with the member's own progress, and its
term rises without any loss. The benchmark asks whether the group speaks `keelhaul.v1`, and only
then orders those stamps, or lets a new epoch excuse a loss.

## What is one operation

- A compare-and-set tests "not modified since the index last known", not equality. Otherwise the
  first one on each key of reused data would lose, and a loss is cheaper than a write.
- An add through etcd's API starts from the total last known, over 100,000 counters chosen
  uniformly, so nearly all take one transaction. Zipf would put a thirteenth of them on one counter.
- After 300 ms the first copy of a request stays in the race. Cancelling it would make a group that
  always takes 310 ms look dead. Further copies follow only as the wait doubles. In a closed loop
  there are none, because they would punish the slower side for a queue that we asked for.
- Renewals do not end a write stall, since etcd does not log them.

## The generator's own cost

All of these were taken on a busy machine (load average 2 to 42 on 32 cores), in runs of 2 or 3 s
against servers with no log. Trust the ratios only.

| client, `grid`, closed loop | µs of CPU an operation |
| --- | --- |
| etcd's API over grpc-go with fixed windows, 1,000 connections | 54, 58, 58, 59, 62 |
| etcd's API over `internal/bench/lean`, 1,000 connections | 36, 37, 38, 41 |
| Keelhaul's own client, 16 connections | 16, 23, 25 |

With grpc-go, offering 150,000 ops/s took 13 cores. Protobuf did not show near the top of the
profile, so we wrote no faster codec. We wrote a small gRPC client over `x/net/http2`'s framer
instead. The guess was that it would cost a third as much. It costs two thirds: what is left is
spread over the kernel, the scheduler and the allocator. We kept it, as at 150,000 ops/s that is
three cores.

The first open loop started a goroutine whenever none was idle. Offered 400,000 ops/s it fell to
47,000, though a closed loop did 319,000 on the same servers: once behind, it made goroutines as
fast as requests fell due, and spent its time growing and scanning their stacks. Now a worker hires
its successor only when it gets to run, and the same offer held 205,000 when the closed loop did
212,000. It can still drown: far past the peak through etcd's API, with 400,000 requests allowed to
wait and each repeated, it took 18 cores and nothing was answered in time. The report's lateness
shows when that has happened.

Not yet shown, for want of a quiet machine: 400,000 ops/s through our own client. Through etcd's
API it has offered 150,000 with none failed, and reached 200,000 in a closed loop.

**Since then.** [PERFORMANCE.md](../docs/PERFORMANCE.md) has the peaks that were reached. One wrong answer turned out to
be [the benchmark's own](65-measuring-on-many-machines.md).
