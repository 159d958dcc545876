# The promises at full size, before the last fixes

2027-01-05. This page gathers the runs at full size up to `a9df791`, as they were written up then. The code has changed since, and
[PROMISES.md](2027-01-07-the-77-promises.md) has the latest check. In the last of these tests recovery took over the promised 30 s in 6 of 13 runs.

## Method

[test/witness](../../test/witness) records what clients send and get back while replicas fail under load, and judges the record against each
promise. It was first written from the documents alone, by somebody who had not seen the code. The oldest rows come from `test/audit`, an
earlier judge that was written in the same way, and whose checks have moved into the witness.

The group is nine replicas holding 2 GB, and is offered 50,000 operations a second. Each run was made once. Times run from the end of the fault.
*Nine machines* are 4-core virtual machines. Their speed varies widely and their traffic is tunnelled, so the times are only a guide.
*One machine* has 32 cores and keeps the files in memory, so it shows nothing of power cuts, real disks or real links.

## Results

Each group of rows names the commit that was measured, and links to the whole run. **The code has changed since each of these commits.**
A promise appears under the latest run that recorded a figure for it. Recovery appears once for each kind of fault.

| promise | how it is checked | result |
| --- | --- | --- |
| **[Power cuts and an old disk](2027-01-05-power-cuts.md)** | **13 runs on nine machines** | **`a9df791`** |
| An acknowledged write survives | Keys that are written once are read back at their acknowledged index | Held: 1,031,811 keys |
| Reads are linearizable | Each reply against a model of etcd at its index, and Porcupine | Held: 392,752 answers |
| Service within 30 s | A write through every live replica | **Missed once: 36.6 s.** Otherwise at most 25.8 s |
| Agreement within 30 s | Every live replica says `serving`, and stays so | **Missed in 6 runs:** 33.2 s, 46.0 s, and four in which one replica did not catch up |
| Memory is bounded | 1.5 times the state plus 512 MiB. A run of minutes cannot show "for ever" | Held: 3,254 MiB of 4,119 |
| A minority's failure costs little | The gap between acknowledged writes, when four lose power | Held: 0.11 s |
| **[Corruption, partitions and an old disk](2027-01-05-witness-on-one-machine.md)** | **5 runs on one machine, three of them with 100 MB or less** | **`2cc31eb`** |
| Service and agreement within 30 s | As above | Held: at most 17.4 s and 18.9 s |
| A client's epoch and index never fall | Each reply against every reply that any client had before | Held in four runs. **Failed with an old disk:** 13 replies. Fixed since |
| No rollback is silent | Each lost write against the new epoch's record | Held in four runs. **Failed with an old disk:** 111 keys, announced only later. Fixed since |
| Writes that were given up can be exported | `keelhaul export` against the acknowledged writes | Held: all 11,979, in order |
| Leases end on time | Against their renewals | Held, narrowly: one ended 2.9 s late, and the limit is 3 |
| **[The second audit](2027-01-05-second-audit.md)** | **13 combined faults on nine machines** | **`1dc636c`** |
| Service and agreement within 30 s | As above, and all give one hash | **Missed once: 54 s and 56 s.** Otherwise at most 11.4 s and 15.6 s |
| No answer from unconverged state | Calls that are tied to replicas in a minority or in doubt | Held: 2,452 calls |
| The disk is bounded | 3 times the state plus 1 GiB | Held: 4,736 MiB of 8,246 |
| No storm of resets, and no epoch from a minority | The number of epochs for each fault | Held: 3 epochs for 3 disasters |
| A reset does not stall writes for 2 s | The gap between acknowledged writes | 0.32 s when the data is whole. **Not kept** when data must move: 12 s and more |
| No leader churn | A 3 s pause of the leader and one more replica | Held: one change, in 0.13 s |
| A write applies at most once, and a refused write never | Exactly one call for each revision | Held: 99,696 revisions |
| Watches skip and repeat nothing | 12 watches, of three kinds of client | Held: 1,190,441 deliveries |
| Locks exclude, and their tokens rise | Three kinds of contender | Held: 6,421 holders |
| **[The first audit](2027-01-04-first-audit.md)** | **`test/audit` on nine machines** | **`abd84cb`** |
| `serving` means a right copy | One digest for one position, ten times a second | Held |
| Doubt waits, and `give_up_after` ends it | 18 s of doubt; then the holders of a write stay away for 22 and 36 s | Held: no epoch at first; then one, with service after 16 and 18 s of doubt |
| A backup is of one moment | Taken under load, with four replicas killed | Held, on 2,311 keys. The backup took 82 s, and the restore 146 s without service |
| Rights and revocations hold | Tried on every replica, over TLS, during faults | Held: 77,000 tries |
| Clocks decide nothing about safety | Jumps of an hour, and of +10 and −1 years | Held |

With small states, [both judges have been run again](2027-01-05-after-the-reshape.md) on later code. They found no wrong answer, and one replica that stayed down.
Doubt, backups and rights have been [checked again by the witness](../testing/keep-two-judges.md#the-runs), but only with 10 MB or less, on one machine.

## Known misses

- **A cold start at 2 GB leaves too little slack.** After a power cut a replica needs 15 to 30 s to load its state and replay the log. Three replicas took
  33 to 46 s, on hosts that withheld 10 to 20% of their processor time. Meanwhile they passed requests to the others.
- **One slow machine can hold up the whole group.** After a power cut the roll call waits for every replica, and one took 32 s to read its disk. Its host
  withheld about 60% of its processor time, and under load it never caught up, in windows of 63 to 113 s. A dead machine cost about 18 s and an epoch; the group now waits for it.
- **Eight wiped replicas and a corrupt survivor had no service for [54 s](2027-01-05-second-audit.md#the-miss)** on nine machines. After several fixes the same
  fault took 17.4 s on one machine. It has not been run again on nine.
- **One old disk gave wrong answers** at `2cc31eb`, while the other holders of the latest writes were paused: indexes fell, 3 keys were not linearizable, and 111 were lost.
  This is [fixed](../../docs/OPERATIONS.md#boots-and-power-cuts):
  the scenario passes unchanged, and at `a9df791` the group waited for the holders instead of answering.
- **A reset stalls writes for longer than 2 s** whenever data must move.
- **Nine replicas on one disk** [often miss the 30 s](2027-01-07-healing-in-summary.md#known-misses) when writes are spread evenly over the keys.
- Requests fail while a group has no service. In the three latest tests 31%, 19.5% and 21% of the background load failed.

[results/](README.md) has the misses of earlier runs, which include wrong answers from bugs that have been fixed since.

## In the simulator

At `442174e`, [200,000 fresh seeds](2027-01-05-seeds-with-boots.md) with boots and old disks among their faults all held, and all 68 mutants were caught.
The slowest recovery took 17.5 s. The two campaigns just before had one failure each, both fixed. Before the rule for old disks, [a million seeds](2027-01-05-simulator.md) held.

## Open doubts

- A [second reading of the proof](../protocol/verify-memory-before-irreversible-steps.md) found nine holes, which are all fixed. Readings of the later fixes found five more, of which one is
  [left](../../spec/CONVERGENCE.md#known-limits), in limit 1. The fixes of the last two have had no second reader. Each way of looking has found new bugs, so there are likely more.
- After every log is lost, a reset believes a state in memory for which no seal is left. Its record then vouches for nothing.
- Corruption in a worker's heap once hung the worker 16 s later, and the replica was whole after 29.9 s with 3 MB. At 2 GB that would be a miss.
- `serving` [allows a second of lag](../healing/a-lagging-replica-gets-a-second-of-grace.md), so a judge can no longer see the brief lapse that failed the first audit. The replicas log such lag, and in
  the second audit they logged none outside a fault.
- A group of one rolls back silently if an old mark reappears in its memory just after a wipe. That happened in 3 of 32,000 seeds that wreck such a group.
- In one simulated run the repair of a small checkpoint [took 27 s](2027-01-05-seeds-with-boots.md), and we do not know why.
- The proof has [known limits](../../spec/CONVERGENCE.md#known-limits).

## Not audited

- Hostile clients and renewed certificates. `test/security` tests those.
- The rarer parts of [etcd's API](../../docs/ETCD.md). `test/differential` tests those.
- Import, upgrades, moving a seat, and several regions.
- Flipped bits between client and replica, narrow links at full size, and 20,000 separate connections.
