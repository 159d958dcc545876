# A backup that pins nothing, and a restore that is a reset

## Backup

A backup of 2 GB takes a minute on a fast link and far longer on a slow one, and must show one moment. We weighed three
ways to hold that moment still, and built none of them:

- **A snapshot of the store** keeps an old copy of each chunk that is written meanwhile, so a slow reader could double
  a replica's memory. It would also be one replica's word.
- **A checkpoint on the shelf** pins disk instead, and is older than the writes confirmed just before the command.
- **Pages read at one revision** fail once history has moved on, which under full load takes a minute or less.

So the moment is the backup's *end*. Each page has the next keys as they are now, and again those earlier keys that
history says have changed since the last page. The group keeps nothing between pages, any replica can give the next,
and each is an ordinary read under a majority's seal. The price is a file that grows with the rate of writes.

Three 4-core virtual machines held 7.9 million keys, with 50,000 ops/s offered. No request failed.

| mix | backup took | file | p99 without | p99 with | longest write stall with |
| --- | --- | --- | --- | --- | --- |
| none | 62 s | 2.14 GB | | | |
| `grid` | 55 s | 2.22 GB | 19 ms | 17 ms | 17 ms |
| `writes` | 67 s | 2.37 GB | 18 ms | 45 ms | 18 ms |
| `writes`, again | 66 s | 2.40 GB | 41 ms | 37 ms | 15 ms |

These are single runs, and the last two rows show that the machines' noise is as large as any effect. The most memory
that a replica had was 3,389 MiB, against about 3,340 under the same load with no backup and a bound of 3,990.

**A wrong guess.** A page took 28 ms there and 10 ms on loopback, and we blamed the client for hedging after 25 ms.
Without hedging (2067414) the idle backup took 62 s again, so that was taken out. Pages go one at a time.

## Restore

etcd restores offline, into a data directory on each machine. Here that would mean forging a majority's certificate
with the group's secret, and one replica that was overlooked could outvote it. Staging a second state beside the first
would be atomic, but doubles memory.

So a restore goes through the log. It closes the state, clears it and loads the pages. Then the machine stamps its
state as unusable, as it already did for a wrong epoch, and the core's ordinary reset opens the epoch: the protocol did
not change. Over the same 2 GB it took 76, 83 and 100 s, and at most 3,355 MiB. A backup taken afterwards matched the
restored one, byte for byte, until 553 bytes from its end, where the summary names the epoch.

A closed state is one more way never to converge, whether the operator's link broke or the flag is rot. So a restore
holds a 20 s lease, and without it the group resets on what it has and says that anything may be lost. That is the
cost of this design: a restore is not atomic, and one that is cut short must be run again.

An import is a backup read from etcd at one revision, then restored. etcd keeps no history of leases, so they are read
just after the keys.
