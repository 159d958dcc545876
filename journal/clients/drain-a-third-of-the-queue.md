# Drain the queue to a third whenever waits stay near the budget

2027-01-10

*Since then* this rule has been [replaced](refuse-only-for-a-queue.md).

**Problem.** A group that took 135 to 170 ms by itself never left an overload. [The rule](one-rule-for-overload.md) took that delay for its queue, and so admitted less and less.

**How we knew.** [A tester](../results/2027-01-10-attempts-on-overload-and-permits.md) found it in the model. A drain emptied the queue for 0.7 s, which is dear. So waits of up to 169 ms never led to one, and a delay below that was never measured.

**Options.** The first column says whether every delay from 105 to 255 ms ends its overload. The second is the share of renewals that were prompt in the scene *nine, with jitter*, as the mean of 8 or 16 seeds.

| a drain | ends | renewals |
| --- | --- | --- |
| empties the queue, unless waits are under 169 ms (before) | no | 97.6% |
| halves it, until waits are under 112 ms | yes | 96.3% |
| the same, and spares renewals for its first third | yes | 98.1% |
| cuts it to a third, until waits are under 131 ms | no | 97.3% |
| **cuts it to a third, until waits are under 112 ms** | yes | 97.8% |

The rows are of successive drafts, and the last two also give renewals room for 1.5 budgets, and not 4/3. Single seeds range from 93% to 100%, before and after, so the test's 99% holds for its own seed and not for most. The rest is the scene's outages.

**Choice.** In a full group a shallow drain is nearly free: waits fall, the group stays busy, and the drain ends at once. So it can run whenever waits have stayed near the budget for 3 s.
All replicas see the same fall and count from it, which keeps their drains together. If waits do not fall, the shortest is the delay, and the budget 1.5 times that.
A third, and not a half, lets a delay that is too high shrink even where renewals fill their room. An overload no longer begins with a drain.

**Wrong guesses.** That a longer budget would serve more. See below: it served the same, and later.

## Two more causes of slow recovery

- **Calls that wait for a look at the revocations were nobody's load.** After a stall, over TLS, package `access` holds every call until the group answers. The rule saw an empty queue, and let each pass as one of the few that pass at any age. So the backlog was decoded and kept, and not refused. Held calls now count as ahead.
- **After a long stall, refusals invited retries for 1.5 s.** If nearly all refused calls are over 3 s old, an overload now begins in 0.4 s. Counting any such call failed 322 calls in the model, after a pause of 2 s at a fifth of the peak.

## On the rig

`bench/measure` on a quiet machine of 32 cores, with TLS, hasty clients, and no caps on disks. Each figure is from 4 s of one run, in which a trial build changed the budget as it ran. That build halved the queue in a drain.
They are percentages of the peak: answered within 300 ms, and answered at all.

| budget | nine replicas of one core (peak 57,700): twice | three times | nine on two cores (8,900): twice | three on one core (11,900): twice |
| --- | --- | --- | --- | --- |
| **150 ms** | 74 / 77 | 71 / 79 | 0 / 13 | 0 / 0 |
| 150 ms, and age counts half | 75 / 82 | 55 / 80 | 4 / 19 | 0 / 0 |
| 200 ms, the same | 50 / 75 | 33 / 60 | 24 / 53 | 0 / 0 |
| 250 ms, the same, with longer rounds | 33 / 72 | 33 / 74 | 20 / 79 | 0 / 0 |

Where replicas shared cores, the loops fell seconds behind as the overload began. The first rows of the third column are that, and in the last they never caught up.
