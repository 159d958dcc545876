# A message costs far more than a byte in one

**Problem.** The [baseline](25-baseline.md) used 22 cores at 10,000 ops/s and 24 at 50,000. So the cost was in the
rounds, not in the requests. Every replica tells every other of each batch, word, confirmation and probe, and did so at
once: some 40 small writes a millisecond from each, and as many wake-ups at the other end.

**Options.**

1. Send everything through the leader: 48 messages a round in place of about 250, but six hops for a write in place of
   four, and one link carrying all the data. Not built.
2. Run the core only once an interval. Then its mail to and from the disk and the machine waits too: seven waits for a
   write. Not built.
3. Run the core at once, but let it *speak* only once an interval, in one frame for each peer, with small batches in
   the same frame. An idle replica speaks at once.

**Choice.** The third. It is one event (`Hush`) in the core. The interval is an eighth of the time that a request takes,
from 1 to 5 ms, so it grows on long links and under load. On nine 4-core virtual machines, `grid` at 50,000 ops/s and
2 GB, single runs of 8 to 20 s:

| interval | p50 ms | p99 ms | server µs/op |
| --- | --- | --- | --- |
| none (the baseline's messages) | 14.2 | 57 | not kept |
| 0.3 ms | 11.7 | 143 | 235 |
| 1 ms | 10.6 and 11.1 | 32 and 53 | 228 and 237 |
| 2 ms | 12.0 | 63 | 217 |
| 3 ms | 14.5 | 23 | 211 |
| an eighth of the wait | 10.5 | 26 | 233 |

**Wrong guess.** I expected a shorter interval to trade CPU for waiting. Below a millisecond it changed neither: those
machines' network goes through tunnels that cost a core on each, and a hop takes about 0.7 ms. Their p99 swings by five
times between equal runs, so only the p50 column says anything. With every step of every actor timed, none took over
60 ms in a run whose worst wait was 199 ms, so I put the long waits down to the network. I did not prove it.

Turning off the scrubber, the checkpoints or most of the collecting each moved p50 by under a millisecond, or made it worse.

## Slow links

At 10 ms round trips and 100 Mbit/s, 30,000 ops/s had a p99 of 63 ms, and 50,000 collapsed: 23% failed, and the leader
changed twice. The batches alone did not fill the link. But a batch that came 50 ms after its entry was fetched again
as a whole record, 54 MB of them at one replica, which made the next ones later still.

Now an entry's batches are awaited for 200 ms while their makers are being heard, a batch is sent again less often, and
batches are compressed on the wire. A replica sends 39 Mbit/s at 40,000 ops/s. At 50,000 none failed, the leader
stayed, and p99 was 96 ms at first, and 65 to 70 ms in three later runs. I made the three changes together, so I do not know what each gave.

**Left.** Nothing yet keeps a full link's queue short, so a load well past the link's capacity can still delay pulses
and change the leader. The next thing to try is a window of bytes in flight, set by how much the round trip has grown.

## Work that nobody waits for

With large replies on a slow machine, the leader ordered faster than anybody applied. Results came after their
requests had expired, clients sent them again, and the backlog never drained. The leader now takes no batch while a
majority is half a second behind, and a retry no longer rewrites its session. That was not enough under the race
detector, where a single entry of such a flood outlasts its requests; a share of time, in place of a share of bytes,
would not be deterministic. The flood tests therefore run without it.

## Cores and the collector

Nine replicas on one 32-core machine each believed that they had 32 cores. `grid` at 50,000 ops/s on 300 MB, one run each:

| cores for each | p99 ms at 50,000 | peak ops/s | µs/op at the peak |
| --- | --- | --- | --- |
| 2 | 73 | 91,000 | 161 |
| 3 | 46 | 118,000 | 149 |
| 4 | 41 and 112 | 104,000 and 82,000 | 176 and 221 |
| 8 | 53 | 88,000 | 218 |

The host was noisy, as the two runs with 4 show. Replicas that share a machine now divide its cores, and take at least 3.
At the peak gRPC is 46% of a replica's CPU, applying 23%, and the core 2%.

A ballast of 128 MiB let the heap reach 1 GB and the process 3.8 GB. The collector is now paced to 160 MiB of headroom,
and the process stays at 3.1 to 3.3 GB at that load.

## Checkpoints, more often

After a power cut on all nine, service took 14 to 16 s to return, 12 of them replay. With a checkpoint at a twentieth of
the state in place of an eighth, it takes 9 to 12 s. Writes to hot keys share chunks, so this should cost about a third
more writing; I did not measure that.

**Since then.** The first option was built after all, for quick links only, as [a hub](50-hub.md). The window of bytes
was [built and removed](75-late-is-not-lost.md). Checkpoints now come at
[a fortieth of the state](48-healing-in-seconds.md).
