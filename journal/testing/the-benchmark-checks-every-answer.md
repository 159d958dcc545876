# The benchmark checks every answer as it comes, without a history

2027-01-04

**Problem.** A run with one wrong answer has no speed, so the benchmark has to be a checker too. It must be fair to
etcd. And it shares one machine with nine replicas, so the processor time that it spends is taken from them.

**How we knew.** Not recorded for the design. A fake group that tells 22 different lies shows that the checks can fail.

**Options.** (1) A linearizability checker. It needs the whole history: three million operations a minute, with over a
twentieth of the reads and writes on one key. (2) Check each answer as it comes, against 24 bytes for each key and one
floor for the epoch and index. For the client: grpc-go, at 54 to 62 µs of CPU an operation, or a small gRPC client of
our own, at 36 to 41.

**Choice.** The second (`internal/bench/ledger.go`), with our own gRPC client. Two rules do most of the work. A reply's
index is never below that of a reply received before the request began. And a reply at index I shows every change up to
I that anyone has seen. Together they forbid a stale read.

**Wrong guesses.** That our own gRPC client would cost a third as much as grpc-go. It costs two thirds, and what is left
is spread over the kernel, the scheduler and the allocator. We kept it, since at 150,000 ops/s it saves three cores. Our
first open loop and our first lying group were also wrong (see below).

## What the checks can and cannot see

The rules use only answers already received, never a list of what was sent. So they stay sound when another load process
writes the same keys, and when an abandoned copy of a request lands late.

The price is that they are not complete. They miss:

- a lost put that is overwritten before anyone looks;
- a stale read that only another load process could know to be stale;
- an old value under a new index that nobody else has seen;
- a double add on a counter that also has an add of unknown outcome.

A watch that falls silent is reported as behind and not as wrong, since it may only be slow. After a new epoch the
counters are not added up, and the report says so.

The first version of the fake group told some lies in two places at once, so that either of two checks could fire, and
the test then named the wrong check. The lies were split, and a dropped put may now be caught by a read or by a
compare-and-set.

etcd is held only to its own promises. It answers a renewal with the member's own revision, and its term rises without
any loss. The benchmark asks whether the group speaks `keelhaul.v1`. Only then does it check the order of renewals'
indexes, or let a new epoch excuse a loss.

## What counts as one operation

- A compare-and-set tests "not modified since the index last known", and not equality. Otherwise the first
  compare-and-set on each key of reused data would fail its guard, and that is cheaper than a write.
- An add through etcd's API starts from the total last known, over 100,000 counters chosen uniformly, so nearly all adds
  take one transaction. Zipf would put a thirteenth of them on one counter.
- After 300 ms a request is copied, and the first copy stays in the race. Cancelling it would make a group that always
  takes 310 ms look dead. Further copies follow only as the wait doubles. In a closed loop there are no copies, because
  they would punish the slower side for a queue that we asked for.
- Renewals do not end a write stall, since etcd does not log them.

## The generator's own cost

All of these were taken on a busy machine (load average 2 to 42 on 32 cores), in runs of 2 or 3 s against servers with
no log. Trust the ratios only.

| client, `grid`, closed loop | µs of CPU an operation |
| --- | --- |
| etcd's API over grpc-go with fixed windows, 1,000 connections | 54, 58, 58, 59, 62 |
| etcd's API over `internal/bench/lean`, 1,000 connections | 36, 37, 38, 41 |
| Keelhaul's own client, 16 connections | 16, 23, 25 |

With grpc-go, offering 150,000 ops/s took 13 cores. Protobuf did not show near the top of the profile, so we wrote no
faster codec. We wrote the small gRPC client instead, over `x/net/http2`'s framer.

The first open loop started a goroutine whenever none was idle. Offered 400,000 ops/s it fell to 47,000, though a closed
loop did 319,000 on the same servers. Once behind, it made goroutines as fast as requests fell due, and spent its time
growing and scanning their stacks. Now a goroutine starts its successor only when it gets to run, and the same offer
held 205,000 when the closed loop did 212,000.

The open loop can still collapse. Far past the peak through etcd's API, with 400,000 requests allowed to wait and each
repeated, it took 18 cores and nothing was answered in time. The lateness in its report shows when that has happened.

Not yet shown, for want of a quiet machine: 400,000 ops/s through our own client. Through etcd's API the generator has
offered 150,000 with none failed, and reached 200,000 in a closed loop.

**Since then.** [PERFORMANCE.md](../../docs/PERFORMANCE.md) has the peaks that were reached. One wrong answer turned out
to be [the benchmark's own](benchmark-sockets-discard-unsent-data.md).
