# The second audit, on nine machines

2027-01-05. This page records the runs as they were written up then. The code has changed since, and
[PROMISES.md](2027-01-07-the-77-promises.md) has the latest measurements.

The group was nine replicas holding 2 GB, at 50,000 operations a second, unless a run says otherwise. They ran on nine 4-core
virtual machines, whose speed varies widely and whose traffic is tunnelled, so the times are only a guide.

`test/witness` at `1dc636c`, run once. **It failed promise 2 on one of its 13 faults.** Of 310,645 recorded answers none was wrong, nor any of the
benchmark's 22.8 million, and no loss was silent. 21% of the benchmark's requests failed, in a run that had no service for some two minutes in all. The consensus code, the log and
the sharing of refills have had a dozen fixes since, and this has not been run again.

The faults were 7 power cuts that drop unsynced writes (3 on five machines, 4 on nine), 5 partitions, 4 pauses, 2 rounds of kills, 4 clocks set to
2001, and 64 injections: 25 into memory, 5 overflowed seals, 22 into files, and 12 wipes. They came in combinations, such as power
cuts during a repair, or five that write alone and of which one returns.

| promise | how it is checked | result |
| --- | --- | --- |
| **An acknowledged write survives** | Keys that are written once are read back | Held: 20,999, and all 7,812,500 loaded keys before the last fault |
| **Reads are linearizable** | Each reply against a model of etcd at its index; Porcupine too | Held: 246,699 and 154,845 |
| **Service within 30 s** | A write through every replica | **Missed once: 54 s.** Otherwise at most 11.4 s |
| **Agreement within 30 s** | All say `serving`, and give one hash | **Missed**, on the same fault: 56 s. Otherwise at most 15.6 s |
| **No answer from unconverged state** | Calls tied to replicas in a minority or in doubt | Held: 2,452 |
| **Stamps never fall** | Each reply against all that any client had | Held, through 3 new epochs |
| **No rollback is silent** | Each loss against the epoch's record; its opening state key by key | Held: 475 lost, all announced |
| **Memory is bounded** | 1.5 times the state plus 512 MiB; minutes cannot show "for ever" | Held: 3,132 MiB of 4,123. Disk: 4,736 of 8,246 |
| No reset storm, and no epoch from a minority | Epochs for each fault | Held: 3 for 3 disasters |
| A reset does not stall writes for 2 s | The gap between acknowledged writes | 0.32 s with the data whole. **Not kept** when data must move: 12 s and more |
| No leader churn | A 3 s pause of the leader and one more | Held: one change, 0.13 s |
| A write applies at most once, and a refused one never | One call for each revision | Held: 99,696 revisions |
| Watches skip and repeat nothing | 12 watches, of three kinds of client | Held: 1,190,441 deliveries |
| Leases end on time; locks exclude, and tokens rise | Against renewals; three kinds of contender | Held: at most 0.2 s late; 6,421 holders |

## The miss

All nine lose power, eight are wiped, and 300 bits are flipped in the ninth's checkpoint. A first run, at `c298fc3`, gave no service for 48.5 s, and this one for
54.2. By itself, on other such machines and with no load, the fault took 39 s. We then found [four faults in how the eight share the work](../healing/fetchers-divide-the-chunks-among-themselves.md#the-cause).
On one machine, with two cores for each replica and a cold disk, fixing them took it from 38 s to between 20 and 23. **That has not been confirmed on nine machines.**

## What the same audit found on one machine

| what happened | since then |
| --- | --- |
| After a blob of the checkpoint was lost everywhere, **404 writes vanished unannounced and 509 failed transactions took effect** | [Fixed](../protocol/a-salvage-stops-replay-at-the-first-gap.md), and checked above |
| After quick resets and a wipe, **epochs fell and were used twice**, with every clock sane | [Fixed](../protocol/an-era-waits-for-the-clock.md), and checked once |
| One replica on an old disk and mark, with the four other holders paused, **gave stale answers and falling indexes** | [Fixed](../../docs/OPERATIONS.md#boots-and-power-cuts). The scenario passes unchanged, and with a reboot |
