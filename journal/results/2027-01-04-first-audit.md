# The first audit, on nine machines

2027-01-04. This page records the runs as they were written up then. The code has changed since, and
[PROMISES.md](2027-01-07-the-77-promises.md) has the latest measurements.

The group was nine replicas holding 2 GB, at 50,000 operations a second, unless a run says otherwise. They ran on nine 4-core
virtual machines, whose speed varies widely and whose traffic is tunnelled, so the times are only a guide. `test/audit` was a
recorder and judge, written from the documents alone. Its checks have since moved into [test/witness](../../test/witness).

`test/audit` at `abd84cb`, run once, in two parts. **Part 1 passed, and part 2 [failed two checks](#its-misses).** Of 1,675,000 answered calls none was wrong, and no
write was lost unannounced. At the time it alone covered TLS, rights, backups and `give_up_after`.

1. **Plain text, default settings.** 20 power cuts that drop unsynced writes: 13 on one machine, 3 on five, 4 on nine.
   Kills, pauses, partitions (4 against 5, three ways, one-way, a ring) and clock jumps. On four replicas: random bytes
   in memory, counters near 2^64, forged records and marks, and old, scrambled, empty, foreign and full disks. Doubt.
   Corrupted memory and overflowed ballots on all nine. Five destroyed, then nine.
2. **TLS, rights, and `give_up_after = "15s"`.** Hung, slow and full disks, and a lossy network. Corrupted supervisors.
   Faults during a refill, and during a reset. On all nine: corruption, forged records, an overflowed index, and a different kind
   of damage each. Eight destroyed. Doubt. Four more power cuts. A backup, and its restore.

## Its results

Times run from the end of the fault.

| promise | how it is checked | result |
| --- | --- | --- |
| **An acknowledged write survives** crashes, power cuts, partitions and damage to four | Every call returns the value that it met; no epoch may open | Held. All 7,812,500 loaded keys were there after part 2 |
| **Reads are linearizable** | Porcupine, on 32 contended and 4,096 resting keys | Held |
| **Service within 30 s** | The next acknowledged write | Held. Power cuts on five or nine: 6–10 s. Corruption on nine, or five destroyed: up to 9.2 s. Eight destroyed: 16.6 s |
| **Agreement within 30 s** | All nine say `serving`, give one hash for one revision, and stay so | **Missed once**, by a blink of 0.2 s. Otherwise, partitions: under 3 s. Kills: 7–14 s. Power cuts: 7–23 s. Damage to four: 6–18 s; to nine: 7–27 s. Five destroyed: 10–15 s. Eight: 21 s |
| **No answer from unconverged state** | Clients pinned to each replica; none is answered inside a cut or in doubt | Held |
| **Stamps never fall** | Every reply, against all that any client had before the call | Held, through 12 new epochs |
| **No rollback is silent** | Each lost write must be covered by a new epoch's record | Held |
| **Memory is bounded** | 1.5 times the state plus 512 MiB; minutes cannot show "for ever" | Held: 3.7 GB, against 4.2 |
| No reset storm | Clients see one epoch for one disaster | **Missed once:** two for the overflowed index. One for each of the others |
| A reset does not stall writes for 2 s | The gap between acknowledged writes | 0.35 s when nothing must be loaded. **Not kept** when a majority restarts or is refilled: 9–19 s, on which the judge sets no limit |
| A minority's failure costs little | The same gap | Held: at most 0.23 s |
| No leader churn | A 3 s pause of the leader and one more, three times | Held: one election and 0.16 s each |
| `serving` means a right copy | One digest for one position, ten times a second | Held |
| Doubt waits, and `give_up_after` ends it | 18 s of doubt; then holders away for 22 and 36 s | Held: no epoch; then one, with service after 16 and 18 s of doubt |
| Given-up writes can be exported | Against the acknowledged writes | Held: all 119 |
| A backup is of one moment | Taken under load, with four replicas killed | Held, on 2,311 keys. It took 82 s, and the restore 146 s, without service |
| Rights and revocations hold | On every replica, all through part 2 | Held, in 77,000 tries |
| Clocks decide nothing about safety | Jumps of an hour, and of +10 and −1 years | Held |
| Refused writes never happen, and Keelhaul's client writes exactly once | Unique values; nine counters | Held |
| Watches skip and repeat nothing | A stock client's, against the acknowledged writes | Held |
| Leases end on time; locks exclude, and tokens rise | 5 s leases; three contenders | Held: 5.0 to 6.5 s |
| The disk is bounded | 3 times the state plus 1 GiB, in part 2 | Held: 5.3 GB |

## Its misses

1. **Agreement after giving up counted as 40.6 s.** All nine served and agreed after 7.9 s. But at 40.4 s one replica said
   `catching-up` for 0.2 s, and the judge counts to the last such moment. Its log shows nothing. The test had run
   `keelhaul export` on that machine until 2 s before, which may be the cause.
   Since then a replica that only lags [says `serving` for a second more](../healing/a-lagging-replica-gets-a-second-of-grace.md). That makes none faster,
   and the judge can no longer see such a moment, so a later pass does not show that this was fixed.
2. **Two epochs for one overflowed index,** 0.1 s apart, both lossless. The first injection caused a reset at once. Six others then
   forged a seal of the *new* epoch, which is a second fault, and two failed to inject. The test is wrong here, as it was last
   time. The injector now forges first and shows later (`--at`), which a second reader has checked. On one machine, at 256 MB, that gave one
   epoch and a stall of 0.28 s. It has not been run on these machines.

Nothing was rerun, and no limit was changed. What the run does not show:

- Twelve of part 1's single power cuts come too quickly to be timed.
- The full disks stopped no replica in their 6 and 14 s. Small groups, below, went further.
- The earlier settings of the slow disk and the lossy network had not been kept. These were 20 MiB/s and 1,000 operations a
  second; and 5 to 10 ms of delay with 2% of packets lost, 1% doubled and 5% reordered.
- `keelhaul bench` checked its own answers on the 2 GB, but the judge saw only the audit's keys.

## Stranger faults, on small groups

Thirty runs on one busy machine, with 1 to 9 replicas, 10 to 60 MB in memory-backed files, and 1,000 to 3,000 operations a second:
1.9 million answered calls, at commits from `b2a0f3b` to `8eb40f4`. Further clients used the JSON gateway for transfers between
accounts, reads of old revisions, watches from the past and a renewed lease. The scripts are not in this repository.

**These held:** full or read-only disks on a majority, also with kills and corruption; no file descriptors; a full quota; files deleted
under a running replica, or replaced by pipes, directories or a terabyte of holes; a second process on one seat; a replaced
machine that returns; corruption while a minority stays down; flipped, repeated and swallowed bytes between peers; a refill over
4 Mbit/s; faults during recovery and during resets; the last confirmed blocks torn on every replica; old data, or each other's
disks, on all; and restores that were killed, paused, raced or hit by faults.

**These did not:**

| what happened | since then |
| --- | --- |
| **Watches repeated thousands of revisions** after counters in one replica's memory were corrupted: 4 times in about 210 injections | Fixed. None in 150 more |
| **A group of one acknowledged writes with a falling index** after the same fault, once in about 40 | Fixed. None in 30 more, which is too few to prove it |
| Replicas whose data and marks went back together, while the other holders were down, **gave stale answers and falling stamps** until a client brought proof | [Fixed for a minority of old disks](../../docs/OPERATIONS.md#boots-and-power-cuts) |
| The epoch that followed named the wrong writes as lost | Fixed and checked: it says "anything" |
| Data files replaced by devices never healed | Fixed and checked |
| Symbolic links that loop never healed | Fixed, but not checked here |
| A mark that is a device or a full directory, or a data directory that is a dangling link, needs an operator | Still so |
| With a minority down, one more replica that loses its mark stops the group, even if the rest are current | [Doubt](../../docs/OPERATIONS.md#doubt), by design |
| A restore that was killed left 4% of the keys, in a new epoch that said so | By design: run it again |

The judge also reported 48 keys that a restore lacked, all lost and announced before the backup was taken; three epochs that the
test had not allowed for, after the data of every running replica was deleted or emptied; and one run that ended 5 s after a fault, before all agreed.

## Earlier runs

All failed, though none gave a wrong value or lost a write unannounced.

- `db162ff`: no service for 41 s after eight were destroyed. Agreement took over 30 s ten times, and one slow machine was out for
  190 s. `/status` said `serving` beside a forged digest, and `/readyz` said 200 during a restore.
- `aa08c8e`: agreement took 33 and 36 s after damage to four disks, a connection hung, and two misses came from the test's timing.
- `50e6ad3`, part 1 only: two replicas took 32 s after a power cut on nine. No partition took effect, through a mistake in the script;
  by themselves, corrected, they passed. The correction has since had a second reader, and was used above.
