# Rot outside the protocol

The protocol assumes that the configuration is intact, and the simulator has no sockets. Random bytes in a
real process hit both. We ran `keelhaul-lab torture memory-injections` to see what they do.

## A healthy replica, stranded by another's rot

After some 80 injections a replica stayed `electing` for good. It had crashed and restarted cleanly. The fault was in
the *leader*: an earlier injection had hit its copy of the group's certificate authority. Its links were up and
stayed up, so nothing showed until it had to shake hands with somebody new.

Restarting whoever fails to serve would have restarted the wrong replica, for ever. So each worker now
uses, every two seconds, what it would otherwise need only on a bad day:

| check | finds |
| --- | --- |
| a handshake with its own peer port | a rotten key or authority; a stuck listener |
| each link has dialled or heard an echo | a stuck link |
| a read through a new connection to its client port; `GET /status` | a stuck listener or server |
| a checksum of the configuration, the signing keys and the limits (each second) | rot in what the protocol trusts |

A failure ends the worker, which is as safe as a crash. A false alarm on all nine would be an outage, so a
connection that cannot be made, or is closed, counts for nothing, and one silence is forgiven.

## The watchdog could not wait for a slow disk

Found by reading. A load excused every goroutine for 60 s, but the keeper's next tick cancelled its own
excuse before it blocked on the load's lock. Any load of over 12 s would have been killed, again and again.
Now each read of the disk counts as work, and there is no fixed allowance.

## A thousand injections

On the next run, with those checks, no answer was wrong and nothing stayed stuck; the counts are in
[HEALING.md](../docs/HEALING.md). None of the new checks ended a worker in it, so that run shows that they raise no false
alarm, and only the unit tests show that they fire.

One worker's memory grew by 25 MB a second, to 1,306 MiB, until it crashed. That looks like a collector
whose own pacing had been hit, though we did not prove it. The worker now starts a collection that is overdue,
and ends if that does not help. No test reaches this.

## Still open

- Rot in a part of the gRPC server that the probe's read does not use stays until the next restart, unless it is
  [in one connection](71-a-connection-that-hangs.md).
- If the store's list of its own slabs is hit, the memory that it named is not given back until a restart.

## A leak that the runtime did not see

In a later audit at 2 GB, a worker that had taken random bytes grew by 130 MB/s to 7.1 GB, and the guard on the
collector never fired. [The cause, and the guard that replaced it](37-a-collector-that-rots.md).
