# Attempts on deletions in slices

2027-01-10

A tester who wrote neither tried [deletions in slices](../speed/delete-a-large-range-in-slices.md) and [counts from the index](../speed/count-a-range-from-the-index.md), from `11197ade` on.
The groups were real processes on four cores of a very busy machine, so the times say little. The scripts were not kept.

## Found

| what | now |
|---|---|
| [An earlier program's log could replay to another root](../bugs/an-earlier-log-was-charged-for-a-look-at-the-endings.md). | mended |
| Replicas of `b2c32617` and of this program connect, and differ at a deletion of 60,000 keys if a new one leads. All three then reloaded, the odd one was out for up to 8 s, and a deletion timed out. No key was wrong, and no epoch opened. | The changelog says to stop all replicas. Only a new wire format would enforce that. |
| [A read of an empty range was refused as too large](../bugs/a-read-of-an-empty-range-was-refused-as-too-large.md). | mended |
| A mirror that was cut during the slices showed a key's trail without its deletion, and gave no sign of that. | `audit --from` warns. |
| `audit` said "clocks differed" of each record that a later slice made. | It names both causes. |
| A second Revoke of a lease that is still ending succeeds, where etcd would not find it. | in the manual |
| A helper of the tests sorted events across revisions, and nothing checked the order within one. | mended |

## Held

**Histories.** Clients of etcd's API filled 60,000 or 90,000 keys, half of them often on one lease, and then sent two overlapping deletions and a revocation within 150 ms, again and again.
Others put, compared, deleted and read those keys: counts, limits, descending, now and at past revisions. Each answer was checked against the state that a watch of all keys gave, and so were each `prev_kv` and the events of narrower watches.
Some calls went through a gateway.

| group | events | answers checked | wrong |
|---|---|---|---|
| three | 1,367,396 | 6,400 | 0 |
| three, with kills, pauses and kills of all, drawn at random | 1,080,003 | 4,771 | 0 |
| three, with one's memory and files corrupted 11 times | 1,150,987 | 5,215 | 0 |
| one, with 5,284 notices of progress, of which none came before an event that it covered | 1,015,256 | 4,398 | 0 |

In the first three, the mirror restored to the last state. Backups from those runs restored to the state of their revision, wherever a read of that revision was not refused for [its tombstones](../../test/CASES.md#clients).

**Faults during the slices** of 150,000 keys and a lease of 60,000, with one key written again: a blackout, a restore, ballots near 2^64 on all replicas, forged chunks on all, scribbled files on all, and a wiped disk.
Each time all replicas had just the right keys. So did cuts of a mirror that was restarted or begun during the slices.

**A full quota** took a write of 100 KB straight after the deletion. **Audit records** of swept keys named the deletion's client and time, also for a key that another client wrote again first.

**Upgrades.** Directories of `1ab0bc83` and `b2c32617` opened whole after large deletions, revocations and expiries, with one replica stopped before those. One had a lease of 750,000 keys that ended beside other writes.

**Reads of the deleted range** slow the slices, but hold nobody up for long. With 300,000 keys and 0, 1 and 8 readers in a loop, the last event came after 5, 4 and 10 s, and a bystander's longest put took 185, 261 and 376 ms. Each is one run.

## Left

- The reply's count still visits each key. The index cannot give it without changing what an entry is charged, even if the count is the same: a visit decides which chunks the next access must prove. That takes another rule for logs.
- The simulator never divides the deletion of a range, so only the state machine's own tests and real processes cover that.
- No flip was aimed at the index's counts, beyond the random ones above and `merkle`'s own tests.
