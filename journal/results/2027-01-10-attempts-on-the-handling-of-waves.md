# Attempts on the handling of waves

2027-01-10

A tester read the day's changes to renewals, streams, gateways' links and leases' time, and ran `d04fa37b`. In the first four runs, thirty replicas shared four cores with other work,
at a load average of up to 460 on 32 cores. So these runs say something of answers, and little of times.

## Uneven renewals pass for a wave

[The rule for stragglers](../bugs/the-stragglers-of-a-wave-lost-their-leases.md) counts holders that were overdue at their last renewal. In a fleet with jitter, some always were.
In the model of `kv`'s tests, 2,000 holders with a TTL of 30 s renewed after random pauses, and none was out of touch. This is for how long time stood still in the last two minutes of about four:

| Pauses | Before the rule | With it |
| --- | --- | --- |
| 8 to 12 s | 0 | 0 |
| 5 to 15 s | 0 | 0 |
| 12 to 18 s | 0 | 16 s |
| 10 to 20 s | 0 | 28 s |
| 10 to 22 s | 25 s | 26 s |
| 5 to 25 s | 29 s | 29 s |

No lease was lost. The fault is older than the rule, which widened it. [That part is mended](../bugs/uneven-renewals-passed-for-a-wave.md), and the older one is open: `TestKnownBugAFleetThatRenewsUnevenlyPassesForAWave`.

## Records

| Run | Faults | Answered calls | Answers | Times |
| --- | --- | --- | --- | --- |
| witness, direct | `pause_two one_way ring three_sides bridge power_cut rot_on_all thin_links lossy_reset` | 33,405 | all held; the only loss was the announced one | four missed the 30 s |
| witness, three gateways, TLS | the three of `gateways.sh`, and `one_way three_sides power_cut thin_links ring` | 19,867 | all held | four missed the 30 s, and one stall took 4.3 s |
| witness, direct | the six partitions below | 18,627 | all held | two missed the 30 s |
| `torture random`, three replicas | a full disk and kills | 198 | none wrong; `durable` and `locks` undecided | **no write for 112 s** |
| the same seed, without the other three groups | 21, with pauses, cuts, a reboot of all and corruption | 11,186 | all held | held |
| witness, two gateways, without the other groups | `gateways_lose_their_replicas three_sides power_cut ring` | 22,343 | all held | held: all healed within 5.2 s |

In the witness's runs every replica took a write within 30 s of each fault, but some kept leaving `serving`, as they did before any fault. In the first run of `torture` a process took 13 s to start, and the run ended before its other scenarios.
We take both for starvation, but ran no older program beside them.

## Streams of a replica that is cut off

Each of nine replicas had a watch while the majority was written to. Four were cut off: both ways, or only from being heard, or only from hearing. Their twelve streams all ended within 1.4 s of the cut's completion,
so the grace for a slow election did not prolong them. With one replica as a bridge between two sides, no stream ended and all got the same number of events.

## Not tried

A replica with 1,024 descriptors that was offered 2,000 connections served 495, and took a write afterwards. That reaches the count of callers, and not the rule for the last descriptors.
That rule, the bound on memory with many clients, spared renewals in a real overload, lossy links, and warming on a slow disk were only read.
