# Measuring on many machines

## A wrong answer that was the benchmark's

In the first trial of `bench/growth`, a run ended with **a counter one too high**, in both load processes. It had begun a
second after an overloaded run on the same counters, from a machine whose tunnel had dropped 1.3 million packets.

Either a write had been applied twice, or an add of the earlier run had arrived after the later one read its starting
totals. [The ledger](23-benchmark.md) allows for late copies of its own requests, but takes the counters to be its own.
To tell which, we overloaded a group, let the load end, and went on adding up the counters.

| seconds after the load's processes had ended | 0 | 3 | 10 | 21 |
| --- | --- | --- | --- | --- |
| their sockets that still had data to send | 4,938 | 2,839 | 1,374 | 591 |
| the sum of the counters | 85,304 | 85,449 | 85,646 | 85,683 |

The kernel was still delivering what dead processes had given up on. The benchmark's sockets now discard that when they
close, and the same experiment showed no such sockets and a sum that stood still. No check was changed.

The lesson holds for any client: a write that timed out can take effect long after its process has gone.

## One client machine was not enough

With one 8-core client, 50,000 ops/s through etcd's API failed one request in five.
The sign was the generator's own lateness, 1.6 s. With three 4-core clients it ran 3 ms late, and nothing failed.

## Keeping machines in step

`bench/growth` needs a fresh group for each point, on a dozen machines, without assuming a way to log in to them. A
timetable would waste the slack in every slot. So they keep in step through the group that they are measuring: clients
write their reports to it, servers the most memory and disk that they have used, and all move on when a key says so.

One client once met the *previous* group on the same port, just as that was ending, and then rightly refused the new one
for minutes. Each point has ports of its own for that reason, and so should whatever ran before.

## Bounds at small sizes

Memory follows the state closely: 0.4 GB, and 1.13 times what `keelhaul_state_bytes` says. That figure includes up to
256 MiB of history, which is most of a small state. So the bound holds everywhere on the replica's own count, and is
missed by up to 12% at 0.1 and 0.5 GB on the user's. We report both, and left the default: a smaller history would cut
watchers off sooner, to save memory where there is plenty.

## Twelve regions

The plan was the hardest arrangement: each of twelve clients routes to all twelve groups, so that a dead region could
hurt the others through the process that they share. The rehearsal, with two small groups, went well. At full size it
measured the load generators instead.

- Two clients were starved by their hosts, and on them 2.2 million requests to healthy regions failed. On the other ten, none did.
- Every client's waits rose every 20 s or so, each at its own times, at first to seconds and less as the run went on.
  We suspect the generator's collector and fresh pages: twelve ledgers are 2.2 GB of heap. That was not profiled.
- On the four clients that ran least late, the other regions' p99 was 307 ms in the first 40 s, then 38 with four replicas
  destroyed, 35, and 46 with all nine.

While the machines were still there we offered the same load and faults again, with a process for each region and none on
the two starved clients. The generators then ran under 2 ms late, but for the hit region's, and the eleven noticed nothing.
That shows that the groups are independent. That a *shared router* is too, at this rate, rests on the first run's
better clients and on a unit test. It should be run again with a generator whose ledgers are off the heap.
