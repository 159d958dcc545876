# Attempts on gateways

2027-01-10, commit `32098cbb` and the fixes below, by a tester who did not write them. All ran on four cores of a very busy machine, with files in memory.

**No write was lost unannounced, and no answer was wrong.** One chain of two faults left a gateway on the wrong port for good, and is mended.

## Found

- [A damaged command line was passed on for good.](../bugs/a-damaged-command-line-was-passed-on-for-good.md) Replicas share that code.
- [The witness blamed a refusal that is promised.](../bugs/the-witness-blamed-a-promised-refusal.md) That is why the author's run broke `producers`.
- [`top` called gateways replicas,](../bugs/top-called-gateways-replicas.md) and [an injection hit a gateway on another loopback.](../bugs/an-injection-hit-a-gateway-on-another-loopback.md)
- A peers' port among the endpoints got only TLS's own words, and the advice on a denial did not mention the gateway's rights.
- The scenario `prefix_restore` lacked `--not-counters`, so the command rightly refused it.

## Recorded runs

Each had nine replicas. The first two broke the old `producers` five times each, and were judged again.

| gateways | faults | answered calls | verdict |
| --- | --- | --- | --- |
| none | five lossy epochs | 23,319 | held |
| 3, TLS, audited | gateways paused, killed, cut off and given random bytes; their replicas paused, killed and in a minority; undos; a power cut; three lossy epochs, one while a gateway slept; a restore | 126,174 | held |
| 2, with Python and C | random bytes in workers and supervisors; resets; partitions; a loop of crashes; old disks; an eviction | 170,296 | held |
| 3, TLS | changes of members; giving up; thin links; rot in replicas | 205,840 | held, but `prefix_restore` was refused |
| 3, TLS | `prefix_restore`; 5,800 flipped bits in gateways' heaps | 235,131 | held |
| 2 | ten epochs in 9 s, ending in a wipe | 10,425 | **`coverage` broke:** 221 of 6,347 replies could not be replayed. All else held. |

In the last, each reset cut short the watches at the replicas too. Without gateways the scenario made three epochs, left 56 replies, and held.

## Also held

- **Healing.** Four gateways were damaged 1,565 times, at 10 to 100 places each, and replaced 530 workers. Each time, three APIs and two standing watches worked again, within 18 s at most. Status alone was not trusted.
- **The sieve.** 618 watches of random keys, ranges and prefixes, with bytes 0 and 255 and around the 62 that a mark keeps, went through a gateway with limited rights. A third began in the past.
  Through kills, pauses and a blackout they got all of 13,776 events, and three ended as compacted. A load and a deletion of 31,250 keys read the same by either path, live and from history.
- **Clients.** etcdctl, which is now part of `clients`; Patroni, while replicas were corrupted and both gateways killed; the differential test on three seeds.
- **Security.** Twenty-one tests that were written for replicas passed through a gateway, one without its two steps on the list of connected certificates. One more looks for the words of a replica's log, and was not finished.
- **The manual.** Another name or prefix, revoking a client and a gateway under a watch, locks, elections, audit names, a backup and a restore of 31 MiB, and thirteen wrong addresses or keys.
- **The changed tests.** The worker's tests moved with their assertions, and `TestEachWayIn` keeps every case. `rewound` was read, and ran in the recorded roll calls. It errs only towards ending a watch.

## Not tried

`bundle` and `join` under systemd, wrong clocks, far links, overload, and more than a few hundred clients.
