# Attempts on the rule for overload, and on gateways' permits

2027-01-10, at `048fb18`. A tester used three real replicas on one or two cores, in plain text, beside other work. Each figure is from a single run.

## Found

- **In the model, a group that takes 135 to 170 ms by itself never left an overload,** and served 28 to 95% of a load that it could bear. Two runs of a real gateway on such a path did not show it.
- **A write that takes over a second to cross a gateway's link always times out:** 30 KB at 128 kbit/s, and 300 KB at 1 Mbit/s. A replica took one that needed 10 s. That is [open](../../test/CASES.md#load-and-thin-links).
- After its replica was stopped for 1.5 s, 99 of 200 waiting puts in JSON were refused as not executed. `00e228b` served them all. That is the rule: they had waited a second. clientv3 saw no error.

## Held

| attempt | result |
| --- | --- |
| 10,000 puts or gets at once from one clientv3, 300 puts of 100 KB, 1,000 connections of JSON, a closed loop of 3,000 | No call failed. |
| 16,000 callers against three replicas on one core, for 14 s | None of 151,882 refused puts was applied, and each of 377,261 answered ones was, once. |
| Beside them, 26 leases of 5 s: JSON, HTTP, `etcdctl lock` and `keelhaul lock` | All were kept. Another address had all of its 296 puts served. `00e228b` did as well, and served 14% more of the flood. |
| 39 faults of a gateway's link: held either way for up to 4 s, cut, or either end stopped | Each of 23,292 puts was followed by one at a replica. None applied late or twice, though 2,338 failed. None of 270 renewals was made up, and a watch missed none of 1,678 events. |
| Paths of up to 600 ms each way, with up to 400 ms of jitter, and uplinks of 128 kbit/s | No small write starved for want of a permit. |

In a first run of the flood, the tester's script also deleted 220,000 keys at once on that core. Renewals then went unanswered for over 3 s, and `keelhaul lock` gave its locks up. That did not recur without the deletion.

## Changed tests

- The mutants `cg`, `gw3`, `gw5`, `gw9` and `vl` are caught by the tests that they now name. The test of a candidate that joins as an epoch opens fails without its fix.
- `TestMemoryUnderAttack` has its old allowance. `prefix_restore` checks what it did, and the tests of a given group's id only add checks.
- The old tests of admission have successors with the same limits, with two exceptions. Four times the peak is now an expected failure, in a model that has sockets. And `TestWarmingReplicaTakesItsWaitsForTheDiskForNoQueue` went with its rule; a scene with a cold disk stands for it.

## Not tried

TLS, jumps of the clock, backups and restores in an overload, the budgets of the Python and C clients, gateways with limited rights, and blackouts with several gateways.
