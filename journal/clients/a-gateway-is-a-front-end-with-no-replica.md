# A gateway is the replica's own front end, over one link to one replica

2027-01-09

*Since then.* Writes start under [permits](../bugs/a-write-started-on-a-gateways-old-news.md), streams and renewals are kept [on evidence of a blackout](../bugs/a-cut-off-gateway-left-its-watches-silent.md),
and a far gateway [keeps a link warm](a-far-gateway-keeps-a-link-warm.md).
`cert list --connected` has each replica ask its gateways, since a cabinet may not be reachable from outside. A gateway reads its own file of flags, since systemd could not fall back on a spare copy.

**Problem.** Every controller connected to a replica. So more machines did not help, a replica's death was a wave of handshakes, and clients' packets used up the voters' cores.

**How we knew.** With 90,000 controllers and four replicas killed, the group collapsed and lost 25,124 leases. Fifty idle controllers used 442 kbit/s of their shared link.

**Options.**

| option | verdict |
| --- | --- |
| More standbys | Only three seats are free, and each holds the secret and applies every write. |
| A proxy for each API | A second copy of locks, watches and rights. Not built. |
| The same listener, APIs, `access`, batcher and broker, over a remote backend | Chosen. The APIs changed in one place: seals are judged by a replica. |
| Fold renewals, so that a gateway vouches for leases | A gateway could keep a dead holder's lock. Not built. |

**Choice.** One gRPC call, `Link`, carries requests, changes and the replica's standing. [ARCHITECTURE](../../internal/README.md#through-a-gateway) has its four ideas, and `remote/calls.go` the five rules for writes.
Eleven mutants, `gw1` to `gwb`, each break one rule, and a story in simulated time catches each.

**Wrong guesses.**

- *That having a replica judge each client's seal was enough.* A client shows its seal when it connects again, and behind a gateway it never does. An existing test restores all machines with their memory.
  Run through a gateway, it read the old value in the old epoch. The gateway now shows its own latest seals to each new link.
- *That watches would outlive a blackout if the gateway kept them open.* The feed takes every watcher to the latest index, which often lies in the roll call's gap, so all would have ended as compacted.
  A watcher now goes back to the gap's start unless its client has been told an index in it.
- *That half a second more for a revocation would not show.* The controllers' cases got an answer just after `cert revoke` had returned. The command now waits if a replica has gateways.
- *That a whole key could be marked as a prefix.* `rtu-7` would pass `rtu-70` to `rtu-7999`. Marks have a kind.

## Choices within it

| question | chosen | and not |
| --- | --- | --- |
| When is a write stale? | A life after the beat that it echoes. The writes on a silent link are then stale by the time it is left. | A deadline by an estimate of the replica's clock. That needs no beats, but a write sent into the silence would hold up the next link for a whole life. |
| What is the sieve? | A Bloom filter of 64 KiB, which is summed after each use. | An exact set. It cannot be summed that often, so a flipped bit could hide an event and then let progress pass it. |
| Which replica is next? | Link to all, and listen. | One at a time. Four silent ones would cost 2 s. |
| How do they spread? | Look at one other every 10 s, if two gateways share a replica. | Ask all. Nine handshakes every 15 s would be about 30 kbit/s, by estimate. |
| Whose addresses are learnt? | The members', if one was given or they have changed. | Always. That would bypass a tunnel. |
| Are renewals held through a blackout? | For 3.5 s, as any request. | Longer. A gateway cannot tell a blackout from being cut off, when a quick refusal saves the lease. |

## Measured

All with TLS, files in memory, and four cores of a machine whose load average was 30 to 150. Single runs, unless three figures are given.

| 4,000 ops/s of `grid` at one of three replicas, on loopback | direct | through a gateway |
| --- | --- | --- |
| that replica's µs for an operation, above the others' | 41, 37, 37 | 17, 20, 19 |
| the gateway's | | 93, 62, 62 |
| p50, ms | 6.5, 3.6, 3.6 | 6.5, 4.3, 4.3 |

| the link, both ways, with headers | kbit/s | before the broker polled a steady link only twice a second |
| --- | --- | --- |
| no client | 28 | 28 |
| fifty of `fleet`, the group otherwise idle | 71 | 96 |
| the same, with 2,000 ops/s elsewhere | 74 | 72 |

| `fleet` | fault | slowest dispatch | reconnects | leases lost |
| --- | --- | --- | --- | --- |
| 6,000 at three gateways | four of nine stop: the leader, and those in use | writes stall for 0.63 s, and no dispatch fell in that | 0 | 0 |
| the same | all nine reboot, and writes stall for 6.5 s | 7.9 s | 3,488 | 0 |
| 15,000 at one gateway of two cores, which took 0.6 of a core and 840 MB | its replica of three stops | 1.1 s then, and 0.8 to 1.8 s when calm | 0 | 0 |
| 200, over a path of 600 ms, with a p50 of 790 ms | its replica stops | 8.1 s; 10.5 before the search began early | 80 | 0 |

Those that connected again had a renewal fail. Their watches would have gone on. In the third run 121 reads and 186 puts failed, and no renewal.

The witness judged a run through three gateways that were paused, killed, deprived of their replicas, given random bytes at 960 places, and left through a power cut. Every check held, over 65,729 answered calls.
A second run, of 117,388, added a partition and a power cut on old disks. All held but `producers`: after that announced loss, two writes of the Go client were refused as `ErrSequenceLost`.
The manual promises that refusal, and [the judge was wrong](../bugs/the-witness-blamed-a-promised-refusal.md).

## What is left

- Nothing has been measured at 200,000 controllers, or on separate machines.
- A far gateway takes about 3 s to leave a silent replica, and 1.2 s more to its first answer, so requests in hand fail. A second link kept warm would save three round trips, for about 16 kbit/s.
- Over such a path each request also waits about 170 ms for a look at the revocations, since a look is trusted for less time than it takes.
- The unit has been checked by `systemd-analyze`, and has not run under systemd.
