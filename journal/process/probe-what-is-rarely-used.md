# Each worker probes, every two seconds, what it would otherwise use only rarely

2027-01-04

**Problem.** The protocol assumes that the configuration is intact, and the simulator has no sockets. Random bytes in a
real process hit both, and the damage can stay hidden until a rare event needs the damaged part.

**How we knew.** We ran `keelhaul-lab torture memory-injections`. After some 80 injections a replica stayed `electing`
for good, although it had crashed and restarted cleanly. The fault was in the *leader*: an earlier injection had hit its
copy of the group's certificate authority. The leader's links stayed up, so nothing showed until it had to make a new
TLS handshake.

**Options.** (1) Restart whichever replica fails to serve. That would have restarted the wrong replica, for ever. (2)
Have each worker exercise those parts itself, every two seconds.

**Choice.** The second. A failed probe ends the worker, which is as safe as a crash. A false alarm on all nine would be
an outage, so a connection that cannot be made, or is closed, counts for nothing, and one probe without an answer is
forgiven.

**Wrong guesses.** Not recorded.

## The probes

| check | finds |
| --- | --- |
| a handshake with its own peer port | a corrupt key or authority; a stuck listener |
| each link has dialled or heard an echo | a stuck link |
| a read through a new connection to its client port; `GET /status` | a stuck listener or server |
| a checksum of the configuration, the signing keys and the limits (each second) | corruption in what the protocol trusts |

## The watchdog could not wait for a slow disk

We found this by reading. A load excused every goroutine for 60 s, but the checkpointer's next tick cancelled its own
excuse before it blocked on the load's lock. Any load of over 12 s would have been killed, again and again. Now each
read of the disk counts as progress, and there is no fixed allowance.

## A thousand injections

On the next run, with the probes, no answer was wrong and nothing stayed stuck. The counts are in
[the results](../results/2027-01-04-flipped-bits-and-injections.md#a-thousand-injections-into-live-memory). No probe ended a worker in that run. So the run shows that the probes raise no
false alarm, and only the unit tests show that they fire.

One worker's memory grew by 25 MB a second, to 1,306 MiB, until it crashed. That looks like a garbage collector whose
own pacing had been hit, though we did not prove it. The worker now starts a collection that is overdue, and ends if
that does not help. No test reaches this code.

## Still open

- Corruption in a part of the gRPC server that the probe's read does not use stays until the next restart, unless it is
  [in one connection](judge-a-connection-from-outside.md).
- If the store's list of its own slabs is hit, the memory that the list named is not given back until a restart.

**Since then.** In a later independent test at 2 GB, a worker that had taken random bytes grew by 130 MB/s to 7.1 GB,
and the guard on the collector never fired. [Another page](the-supervisor-judges-the-workers-memory.md) has the cause,
and the guard that replaced it.
