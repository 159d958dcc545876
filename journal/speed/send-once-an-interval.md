# A replica sends once an interval, because a message costs far more than its bytes

2027-01-04

**Problem.** Every replica told every other replica of each batch, vote, state hash and read probe, and did so at once.
That was some 40 small writes a millisecond from each replica, and as many wake-ups at the other end.

**How we knew.** [The baseline](measure-a-baseline-before-tuning.md) used 22 cores at 10,000 ops/s and 24 at 50,000. So
the cost was in the protocol's rounds, and not in the requests.

**Options.** (1) Send everything through the leader: 48 messages a round in place of about 250, but six hops for a write
in place of four, and one link carrying all the data. Not built. (2) Run the consensus node only once an interval. Then
its messages to and from the log writer and the state machine wait too: seven waits for a write. Not built. (3) Run the
node at once, but let it *send* only once an interval, in one frame for each peer, with small batches in the same frame.
An idle replica sends at once.

**Choice.** The third. It is one event (`Hush`) in the consensus package. The interval is an eighth of the time that a
request takes, from 1 to 5 ms, so it grows on long links and under load. p50 went from 14.2 ms to 10.5.

**Wrong guesses.** We expected a shorter interval to trade CPU for waiting. Below a millisecond it changed neither. The
test machines' network goes through tunnels that cost a core on each machine, and a hop takes about 0.7 ms.

## Measured

On nine 4-core virtual machines, `grid` at 50,000 ops/s and 2 GB, single runs of 8 to 20 s:

| interval | p50 ms | p99 ms | server µs/op |
| --- | --- | --- | --- |
| none (the baseline's messages) | 14.2 | 57 | not kept |
| 0.3 ms | 11.7 | 143 | 235 |
| 1 ms | 10.6 and 11.1 | 32 and 53 | 228 and 237 |
| 2 ms | 12.0 | 63 | 217 |
| 3 ms | 14.5 | 23 | 211 |
| an eighth of the wait | 10.5 | 26 | 233 |

These machines' p99 swings by five times between equal runs, so only the p50 column says anything. With every step of
every actor timed, no step took over 60 ms in a run whose worst wait was 199 ms. So we put the long waits down to the
network, but did not prove it. Turning off the scrubber, the checkpoints or most of the garbage collection each moved
p50 by under a millisecond, or made it worse.

## Slow links

At 10 ms round trips and 100 Mbit/s, 30,000 ops/s had a p99 of 63 ms, and 50,000 collapsed: 23% failed, and the leader
changed twice. The batches alone did not fill the link. But a batch that came 50 ms after its entry was fetched again as
a whole record, 54 MB of such records at one replica, which made the next batches later still.

Now a follower waits 200 ms for an entry's batches while it hears their origins, a batch is sent again less often, and
batches are compressed on the wire. A replica sends 39 Mbit/s at 40,000 ops/s. At 50,000 no request failed, the leader
stayed, and p99 was 96 ms at first, and 65 to 70 ms in three later runs. We made the three changes together, so we do
not know what each gave.

Nothing yet keeps a full link's queue short, so a load well past the link's capacity can still delay heartbeats and
change the leader. The next thing to try is a window of bytes in flight, set by how much the round trip has grown.

## Work that nobody waits for

With large replies on a slow machine, the leader ordered entries faster than any replica applied them. Results came
after their requests had expired, clients sent the requests again, and the backlog never drained. The leader now takes
no batch while a majority is half a second behind, and a retry no longer rewrites its session.

That was not enough under the race detector, where a single entry of such a flood outlasts its requests. A budget of
time for an entry, in place of a budget of bytes, would not be deterministic. The flood tests therefore run without the
detector.

## Cores and the garbage collector

Nine replicas on one 32-core machine each believed that they had 32 cores. `grid` at 50,000 ops/s on 300 MB, one run
each:

| cores for each | p99 ms at 50,000 | peak ops/s | µs/op at the peak |
| --- | --- | --- | --- |
| 2 | 73 | 91,000 | 161 |
| 3 | 46 | 118,000 | 149 |
| 4 | 41 and 112 | 104,000 and 82,000 | 176 and 221 |
| 8 | 53 | 88,000 | 218 |

The host was noisy, as the two runs with 4 show. Replicas that share a machine now divide its cores, and take at
least 3. At the peak gRPC is 46% of a replica's CPU, applying entries 23%, and consensus 2%.

A ballast of 128 MiB let the heap reach 1 GB and the process 3.8 GB. The collector is now paced to 160 MiB of headroom,
and the process stays at 3.1 to 3.3 GB at that load.

## Checkpoints, more often

After a power cut on all nine, service took 14 to 16 s to return, 12 of them replay. With a checkpoint whenever the log
reaches a twentieth of the state, in place of an eighth, it takes 9 to 12 s. Writes to hot keys share chunks, so this
should cost about a third more writing. We did not measure that.

**Since then.** The first option was built after all, for quick links only, as [a
hub](relay-votes-through-the-leader.md). The window of bytes was [built and
removed](../protocol/resend-only-when-a-stream-has-stopped.md). Checkpoints now come at [a fortieth of the
state](../healing/reserve-memory-and-read-in-bulk.md). [Overturned](one-clock-for-the-group.md): the interval holds only while the group makes no entries.
