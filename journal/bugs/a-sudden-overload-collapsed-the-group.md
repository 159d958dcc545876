# A sudden overload collapsed the group

2027-01-10

**How it showed.** The developer who [compared two releases](../results/2027-01-10-overload-and-the-peak-against-b4ced4d7.md) offered three times the peak by hasty clients. 0 to 9% of that peak was served in time, where `b4ced4d7` served 25 to 98%.

**Cause.** We traced each replica's controller on the rig. Refusals began when calls had waited 300 ms, and invited retries for another 0.6 s or more, with room for 500 ms of calls. Meanwhile arrivals doubled,
the sockets fell up to 1.7 s behind, and every call there was copied. That can fill the rig's generator and its network, which then keep the storm going by themselves.

**Fix.** That patience is for what a stall has left, which passes. So if refusals are half as many as answers, and nothing has stalled for 2 s, they are final at once, and the room is cut to a queue of 50 ms.
An idle replica has not stalled. Four tests have their earlier limits back: a queue that all expires is cut within a second, as calls that time out now count towards it; what a long stall has left is final in 0.4 s; and an overload ends 0.4 s sooner.

These are thousands of calls a second that were answered within 300 ms. Nine replicas had a core each, with the flags of that comparison but a fixed `--rate`. Each row's runs took turns on one quiet machine, and [a patch](../clients/trials-on-the-onset.patch) has the trials.

| offered | `b4ced4d7` | before | final at once | and the room is cut | others |
| --- | --- | --- | --- | --- | --- |
| 190,000 | 48 | 33; 38 | 49 | | a target of 150 ms alone: 35; with final at once: 48 |
| 200,000 | 55; 41; 54 | | 35; 51; 51 | **49; 56; 48** | no less room for sockets that are under 110 ms behind: 51; 47; 55 |
| 210,000, and the host took up to 4% | not run | | | 35 | no less room for any lag: 20; 22; 1. That, and final at a surge: 43; 24 |

**Wrong guesses.**

- That the target of 500 ms was the cause. A short one alone changed nothing, since a retry costs what a copy does.
- That a silent period is a stall. The load starts from nothing, so the first cure did not act, and served none in time in three runs.
- That any quick onset would do. In the model, one that ignores stalls failed 600 calls after a pause of 2 s at a fifth of the peak.
- That a surge of arrivals could begin the overload before any call is copied. It gained about 0.1 s, and in the model it refused closed loops that the group could serve.

**Test.** `TestASuddenOverloadIsRefusedBeforeItsCopiesPileUp` and `TestAnIdleReplicaTakesASuddenOverloadForOne`, with the mutants `ov10` and `ov11`.

**Cost.** A group that slows down with no stall, until 500 ms of calls queue and a third are refused, says `too many requests` about a second sooner.

**It is only partly mended.** We then ran the comparison's own command, in which each run offers three times the peak that it has just found. The two took turns.

| | offered, thousands a second | served within 300 ms, of the peak |
| --- | --- | --- |
| `b4ced4d7` | 177; 214; 206 | 77; 78; 83% |
| now | 230; 245; 203 | **16; 5; 1%** |

The first two offered more than `b4ced4d7` has ever been seen to bear, but the third did not. Earlier builds of this rule, under that command, served 94% at 170,000 and none at 218,000; with final at a surge, 65 and 57% at 204,000.
Calls are still copied for the first second, and at over 200,000 the rig's generator and network may not recover from that. We never traced `b4ced4d7`. It lets a call's age take room from the first call on, which may be why its storm is smaller.
`TestKnownBugAHopelessOverloadOutlastsItsLoad` shows such a storm in the model. We did not try the spells on separate machines with this rule.
