# A backup pins nothing, and a restore is a reset

2027-01-04

**Problem.** A backup of 2 GB takes a minute on a fast link and far longer on a slow link, and must show one moment. A
restore must replace the state on every replica.

**How we knew.** Not recorded. The rejected options were weighed and not built.

**Options.** To hold the backup's moment:

- *A snapshot of the store* keeps an old copy of each chunk that is written meanwhile, so a slow reader could double a
  replica's memory. Only one replica would vouch for it.
- *A checkpoint on disk* pins disk space instead, and is older than the writes confirmed just before the command.
- *Pages read at one revision* fail once history has moved on, which under full load takes a minute or less.
- *Let the moment be the backup's end.* The file grows with the rate of writes: 2.14 GB idle, and up to 2.40 GB under
  load.

**Choice.** The moment is the backup's end. Each page has the next keys as they are now, and again those earlier keys
that history says have changed since the last page. The group keeps nothing between pages, any replica can serve the
next page, and each page is an ordinary read under a majority's seal. A restore goes through the log, and ends in an
ordinary reset.

**Wrong guesses.** A page took 28 ms on virtual machines and 10 ms on loopback, and we blamed the client for hedging
after 25 ms. Without hedging (2067414) the idle backup took 62 s again, so that change was taken out. Pages go one at a
time.

## Backup, measured

Three 4-core virtual machines held 7.9 million keys, with 50,000 ops/s offered. No request failed.

| mix | backup took | file | p99 without | p99 with | longest write stall with |
| --- | --- | --- | --- | --- | --- |
| none | 62 s | 2.14 GB | | | |
| `grid` | 55 s | 2.22 GB | 19 ms | 17 ms | 17 ms |
| `writes` | 67 s | 2.37 GB | 18 ms | 45 ms | 18 ms |
| `writes`, again | 66 s | 2.40 GB | 41 ms | 37 ms | 15 ms |

These are single runs, and the last two rows show that the machines' noise is as large as any effect. The most memory
that a replica had was 3,389 MiB, against about 3,340 under the same load with no backup, and a bound of 3,990.

## Restore

etcd restores offline, into a data directory on each machine. Here that would mean forging a majority's certificate with
the group's secret, and one replica that was overlooked could outvote the restore. Staging a second state beside the
first would be atomic, but doubles memory.

So a restore closes the state to clients, clears it and loads the pages, all through the log. Then the state machine
reports its state as unusable, as it already did for a wrong epoch, and the ordinary reset opens the epoch. The protocol
did not change. Over the same 2 GB a restore took 76, 83 and 100 s, and at most 3,355 MiB. A backup taken afterwards
matched the restored backup, byte for byte, until 553 bytes from its end, where the summary names the epoch.

A closed state is one more way never to converge, whether the operator's link broke or the flag is corrupt. So a restore
holds a 20 s lease. Without the lease the group resets on what it has, and says that anything may be lost. That is the
cost of this design: a restore is not atomic, and a restore that is cut short must be run again.

An import is a backup read from etcd at one revision, and then restored. etcd keeps no history of leases, so they are
read just after the keys.

**Since then.** A restore [stages the backup beside the old keys](../bugs/a-restore-deleted-the-old-keys-first.md), and is atomic.
