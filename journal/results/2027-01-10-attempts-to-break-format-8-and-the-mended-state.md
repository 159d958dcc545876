# Attempts on format 8 and its state machine

2027-01-10. By an independent tester, a model that wrote none of these changes.

The programs were `bf4dc40d`, then `e392a72d`, and the previous release `b4ced4d7`, all unchanged and run as separate processes. They shared three cores with CI, so times are high.
No run lost a confirmed write within the promises, or gave a wrong count. There are two finds, both remnants of bugs that were just fixed, and one gap in the tests.

## Finds

Both are at `e392a72d`.

**A restore into a new group forgets that a producer was retired.** A backup is taken, a producer adds 10 to a counter of 50 and is retired, and a second backup is restored into a new group.
There, `restore --prefix --from-group` of the first backup puts the counter back to 50 without `--not-counters`, in 2 of 2 runs. It is refused if the producer was not retired, or in the original group.
The row that records the last retirement is in no backup, and a restore does not write it.

**One unswept key under a large prefix still stalls the group.** Twelve clients read a prefix of 400,000 keys with a limit of 1. A lease is revoked that has 100,000 keys elsewhere.

| the lease | sweep | a bystander's median put, before and during | failed reads |
| --- | --- | --- | --- |
| also has one key under the prefix | 20.3 s, 15.0 s | 10 and 652 ms, 13 and 397 ms | 62 of 142, 27 of 134 |
| has none there | 0.7 s, 0.9 s | 6 and 36 ms, 10 and 34 ms | 0 of 67, 0 of 73 |

`mayHide` is all or nothing, so one key makes each read visit the whole range, and those reads delay the slices. The manual admits only that a read passes over the unswept keys. Subtracting those from the index's count would end it.

## What held

**Counts and limited reads.** One writer kept a model of the keys, while three readers asked for counts, first keys and last keys of random ranges, about a third at past revisions.
Leases of up to about 70,000 keys ended, prefixes were deleted, and replicas were killed, paused, powered off and upgraded. Seven runs had 2,766 writes and 29,351 judged reads; five had 150,000 further keys.
Sweeps were short: in the two runs that measured it, at most some 400 reads fell into one. Three kills or upgrades came with over 9,000 keys unswept.
The checker flagged one read. It had taken a roll call's opening index for that of the next write. After that was mended, a run with the same seed flagged none.

**Disks of the previous release.** Each group ended with one digest.

| under way when it stopped | how it was upgraded | result |
| --- | --- | --- |
| a lease's end and a deletion, both audited, with 41,000 and 31,000 keys unswept | a power cut of all; one at a time | a watch got all 60,000 deletions, and the trail had all 120,000 changes, with their kinds |
| the end of a 380 MB lease, stuck and refusing large writes, on one replica | a kill | a large put passed 0.3 s after it served, a backup ended, and the other keys were whole |
| a restore, whose command went on | a kill of all | it finished, and the state was the backup's |
| a restore, whose command was killed | one at a time | it opened on the old keys after 19 s |
| `member replace`, between adding and removing | a kill of all | the repeated command finished; a lease of 12 s counted down rightly, and ended at 12.4 s |
| a recorded load on five replicas, 21,535 records in two runs | one at a time | all checks held, with no new epoch |

In one of the last two runs an upgraded replica first went back to the earlier program, which left its files alone, and then rejoined empty.
In the other the deciding machine lost power. The new majority waited in doubt until the rest were upgraded, as the manual's third step foresees.

**The other fixes.**

- Of six revocations at once of a large lease, exactly one succeeded, in 6 of 6 rounds.
- At a full quota, three forms of a transaction that puts and then deletes more were applied. The data was below the quota 3 s later.
- A restore that was cut short beside 300 controllers closed the group for 20 s. All 300 leases were there 36 s after it opened.
- Eight trails were enabled beside six writers. No write after a trail's last gap lacked its record.
- A write that a roll call gave up stayed away and was set aside, also after a restart, and with disks of format 7. Later writes survived when a minority, or three of five, went back.
  After a second roll call the write came back, as the documents admit.
- 24 episodes of blackouts, old and wiped disks, kills and pauses on three replicas gave 17,754 records. All checks held, and the longest recovery took 3.3 s.

## Changed tests, golden files and mutants

| what changed | verdict |
| --- | --- |
| the two tests of a flip during a read, in `kv/reread_test.go` | **Weaker in reach.** They covered a count just after a load, and now force the visit with an unswept key. That count now goes through `Store.Tally`, which no flip test reaches. With its second count removed, all tests of `kv` and `merkle` named for flips, tallies or counts passed. The other tests were not run on that. |
| tests of budgets, progress and slow reads | As strict: a filter now forces the same visit. |
| the trail's test of a second revoker | As strict: it asks again, and a new test has the plain repeat. |
| the codec's random filler | As strict: it avoids only the zero that means no landmark. |
| the packed batch, pinned to format 7's file | As strict. |
| the spread restore, whose dead replicas now fail after a minute | As strict: that case's limit is itself a minute. |
| the restore of final pairs, now a step for each | As strict: the quota is checked after each pair. |
| `wire-7.txt`, deleted | As strict: each line of the new `stored-7.txt` is one of its lines, for the same five types as format 6. The checkpoints' file was only renamed. |
| the mutants `23`, `fm1`, `mb10` and `sp3` | All four were run, and are caught by the tests that they name. |
| the other edits | They follow changed signatures, or add cases. |

Apart from the mutants and the first row, these verdicts come from reading.

## Leads

- A reserve that has taken over should lack the record of a retirement too, for `revert` as well. Only read.
- A count over all keys during any ending, or over a prefix of which a part is being deleted, should stall as in the second find. Only read.
- `requireRoom` takes a deletion's unswept bytes off the group's total, but not off a limited name's own. A transaction that grows slightly may be refused too early. Only read.
- Not tried: a salvage under the new rules or across the upgrade, corrupt memory during a tally, nine replicas, TLS during an upgrade, gateways and mirrors.
