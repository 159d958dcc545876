# A link between two idle replicas beats every 200 ms

2027-01-08

**Problem.** With [a quiet log](../storage/a-quiet-group-makes-no-claims.md), an idle replica of nine still sent 282 kB/s and took an eighth of a core. The aims were 40 kB/s and 3%.

**How we knew.** `bench/measure --small --replicas 9 idle`. A replica of three sent 58 kB/s, so most of it goes by the number of peers.

**Options.** (1) Tick the node less often when it is idle. A trial with ticks of 250 ms measured 3.2% and 40 kB/s. But every timer counts ticks, so the audit, and each bound of the proof, would be ten times as slow.
(2) Keep the ticks, and leave out heartbeats where both ends agree.

**Choice.** The second (`consensus/nap.go`). It is decided for each link, so a dead minority does not keep the rest awake. A replica that gets work stops excusing silence at once, so in the simulator a write
that found an idle leader dead took 0.16 to 0.21 s. With no write, a dead leader is suspected after 350 ms and not 150. **Both aims are missed.**

**Wrong guesses.** We thought that an idle group has no requests. Each replica reads the list of revocations eight times a second, and each read is 16 heartbeats. At first any read that a tick found waiting woke all of a replica's links.
We also thought that heartbeats were most of the processor's time.

## Numbers

The busiest of nine replicas, which shared three cores of a busy machine. The rows with a share of a core are single runs of 15 s, one after another.

| | of a core | kB/s out |
| --- | --- | --- |
| before | 17.0% | 463 |
| a quiet log | 12.3% | 283 |
| naps, and any read wakes | | 190 |
| **naps, and only a late read wakes** | **10.5%** | **114** |
| that, reading revocations every 5 s | 6.5% | 115 |

The last row is only a hint. It wrote 19 times a second, probably since renewals were held until a look and so came late, and its bytes are those of claims.

## What is left

- **The look at revocations** could be left out while the sealed position stands still. It guards the promise that a revocation takes effect within a second, so that needs its own argument.
- **The guards.** In the profile of an idle replica of three, checking the libraries' tables took 0.75% of a core, reviewing the configuration 0.6%, the probes' handshakes 0.6%, the log's scrub 0.5%, and the scheduler 0.9%.
  Those alone pass 3%, and each is paid for by a bound on finding damage.
- **Pings** on 32 connections, each second.

**Since then.** Two looks in three are left out while the log stands still, and any entry brings the next on time. That took a replica from 82 kB/s to 58, after the peers' frames had shrunk. Its share of a core, 8.7% before
and 10.5% after, was lost in the noise of a busy machine. Fewer looks would have requests held for one. The guards were not slowed, since each interval is a bound on finding damage. [Applying has a page of its own](applying-waits-for-memory.md).

On a quiet virtual machine, with two cores each, a replica later took 8.3%. On a busy one its threads were switched in 1,800 times a second, and the runtime's monitor thread alone took 1.2%.
The node took 1.7, the scheduler 0.9, the review of the configuration 0.8, the log's scrub and the probes' handshakes 0.6 each, the checkpointer 0.5, the state machine 0.4 and the tables 0.3. So no one change reaches 3%.

Later, a read's heartbeat came to stand in for a nap's, the status went every 600 ms, and the bulk lanes were pinged every 2 s: 48 kB/s. Forgetting a probe that no read waits for, and sending no ping on a control lane that has just spoken, made it 40.

## The applying thread

It was profiled, and nothing was changed. In `BenchmarkMachine` with a million records, a renewal took 3.0 µs and a write of `grid` 6.0, with three allocations, so allocation is not the cost there: 4%. Over both, hashing took 20%,
finding a lease's timer 13%, and the search within a chunk 12%. The timer could be restarted at the next tick, many at once, so that the cache misses overlap. Sorting renewals would change their serial numbers, and so needs a new kind of batch.
A tick over 20,000 timers takes 0.25 ms, which is 1% of the thread.

## What has been run

With these naps, the quiet log and the mending together, the simulator's 3,000 fixed seeds held, and its stories passed once each. That was before the pacing moved into the simulator; after it, only the stories were run.
The seeds from the hash, the stories' other seeds, all mutants but one, the heavy tests and `test/witness` are yet to run.
