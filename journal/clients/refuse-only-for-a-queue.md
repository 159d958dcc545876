# Time the queues themselves, and refuse only while one stands

2027-01-10

*Since then,* [a sudden overload has no onset](../bugs/a-sudden-overload-collapsed-the-group.md), and [the queue of costly reads is timed](../bugs/costly-reads-cost-other-clients-their-locks.md).

**Problem.** [The last rule](one-rule-for-overload.md) judged by the whole wait, in which a slow group and a full one look the same. It [refused calls with no queue](../bugs/calls-were-refused-with-no-queue.md), and could keep its own overload going.

**How we knew.** Calm runs on separate machines had up to 18% refused, where the release before refused none. A review of the design showed both defects in a model.

**Options.**

1. [Two small cures](two-small-cures-for-the-budget.patch), against `b4ced4d7`: the learnt delay follows the wait under load, and the first 110 ms of a call's age are free.
2. Time the queues, and limit the room only while their least wait stays high, as CoDel does.

Two tests draw 150 scenes each from a grid: capacities, one to nine replicas, delays of 8 to 370 ms, ages, stalls, pauses, outages, two kinds of client, and damaged controllers.
One offers a load under the capacity, and wants no failure from 5 s after the trouble. The other offers up to three times the capacity, and wants none from 5 s after that ends.

| scenes that fail | under the capacity | after an overload | with over 1% of calls failing |
| --- | --- | --- | --- |
| `b4ced4d7` | 50 | 16 | 57 |
| the two cures | 40 | 2 | 30 |
| **timed queues** | 0 | 0 | 0 |
| the same, on 300 other draws | 3 | 1 | 2 |

We tuned the new rule on the first draws, so the last row is the fair one. In one of its four scenes, two copies of each call just fill the group, and all are answered late.
In two, clients offer 86% of a group that takes 200 to 280 ms, and 4.5% and 0.05% fail. The fourth is [an open bug](../../test/CASES.md#load-and-thin-links).

On the rig, nine replicas had one core each, with TLS, 10,000 hasty clients and 20 MB. Their peak was measured at 56,000 to 75,000 ops/s, so the loads were fixed. Each row is a single run, of a build that did not yet time the links or mind the whole wait.
Cells are thousands of calls a second that were answered within 300 ms, and the percentage of renewals that were. The stall is 5 s at 56,000 ops/s, and its figure the seconds until 99% were prompt.

| | 120,000 offered | 180,000 | stall |
| --- | --- | --- | --- |
| `b4ced4d7` | 66 / 94 | 60 / 86 | 3.3 |
| the two cures | 69 / 89 | 46 / 63 | 3.3 |
| **timed queues,** on a busier host | 60 / 90 | 50 / 79 | 3.3 |
| the same, with room for 2.5 times as many renewals | 56 / 83 | 43 / 61 | 4.3 |
| the same, with a least target of 30 ms, and a load that ran late | 46 / 71 | 45 / 67 | 3.3 |

**In a true overload the new rule is no better, and may be a sixth worse.** Against the highest peak it served 81% and 67% in time, though the loads were then only 1.6 and 2.4 times that. The cores were full, so what stands in the way is the cost of a refusal, which we did not change.
With links of 4 Mbit/s that requests alone filled, both rules served next to nothing, and so did the new one with three replicas on one busy core. No run shows that timing the links helps.

A slow group gains. Three replicas shared one core, with round trips of 50 ms and waits of 150, and stood still for 2.5 s of 20 under 4,000 ops/s. In turns, the earlier rule (`bebeb338`) failed 14.7, 12.7 and 13.5% of calls, and this one 2.6, 0.3 and 0.8%.
It serves more of the backlog late, so clients sent about four times as many copies. Both were prompt again after 2 to 3 s.

On nine separate machines a calm `grid` had none failing in 50 s, though hosts took 0.46 cores. A run of the earlier rule that day had 9% refused, with waits of 140 ms. These were not in turns, and the programs differed in more than the rule. Those with this rule, here and below, lacked that day's work on waves of reconnects.

**After a power cut there the load still does not return in time.** 70 to 75% were served, with batches waiting 180 to 260 ms, until the disks had been read at about 145 s. Two seconds later all were.
Fixed rooms of 800, 500 and 300 calls served 66%, 58% and 50%. So no room does better: the processors are short until then, and a refusal costs those machines as many packets as an answer.

**Choice.** The second. Four queues are timed, each by its least wait in a period of 0.1 s:

| queue | how |
| --- | --- |
| the sockets | the age of the youngest calls but a sixteenth, less 40 ms, since an age is only a bound |
| the batcher, also while it waits for a leader or a window | the wait of each batch's last call |
| the state machines | from an entry's commit to its seal. Votes and confirmations travel together, so that holds no round trip or sync. |
| the links | the kernel's round trip less its least, to the nearer half of the peers. What lasts outside an overload is taken for a longer path. |

A queue stands once their sum has been over 50 ms for 0.3 s. The room is then what Little's law gives for a target of 500 ms. Once refusals have lasted they are final, and the target is 200 ms, falling to 50 as the share refused rises to 30%.
That share is what tells a group at 95% of its capacity from one that is held there by refusals: their queues are the same.

**Wrong guesses.**

- **That CoDel's entry would do:** no limit until the least wait has been over the target for half a second. What is admitted cannot be dropped, and at three times the peak 5 s of work were in by then. The limit must begin when the queue does.
- **That the room could follow each period's queue.** It did well in the model. On the rig it swung between 32 and 1,600 twice a second, since real queues have spikes of 100 to 300 ms. 43 to 63% of renewals were prompt, and after one stall the overload did not end.
  Now a review moves it by 15% of what it is off. Sockets that are behind take room call by call, which leaves nothing to regrow.
- **That age need matter only to calls that were given up.** While the sockets' queue stands, a late call has less room than a fresh one. Otherwise age counts only from 3 s, and never against others.
- **That every queue can be timed.** Costly reads wait where no entry does. So what the whole wait has grown by also counts, beyond 500 ms. That brings back a little of the old question, and the open bug with it.
- That [one floor under all queues](a-floor-under-all-queues.patch) could mend any wait that is wrongly taken for one, after 3 s of cuts in vain. A real queue also stays a little over its target for so long, and three times the peak then served 1% in time.
- That the links were being timed. Every figure was zero, since we asked a descriptor that the poller had replaced.
- **That a queue of 200 ms is short enough.** After a power cut on nine separate machines, short of processor time, the group took 200 ms by itself. Waits swung between 240 and 350 ms, 38% of calls were copied, and 60 to 75% were served.
  So the target now leaves the whole wait under 250 ms where it can, and a room that has grown idle is cut at once. In a model of that group at 90% of its capacity, 78% were served and 57% prompt; 80 and 61 with the first change, and 83 and 68 with both.
  An overload that takes 8 s to end, and not 4, gave 87 and 75, but then refused loads that fitted in 3 scenes of the grid.
- That the rate could be bounded by the calls that wait. It then fell to a tenth while a backlog drained.
- That renewals could have a fixed 150 ms of room. A flood of them then took a fifth of the others' calls.

## What went, and what stays

Eight rules could refuse a call for load here, and five can now.

| before | now |
| --- | --- |
| a budget of 1 s for age and work; a queue of 370 ms; a budget of 150 ms in an overload; the drains | one room, while a queue stands |
| age takes room from calls; and from renewals | sockets that are behind take room; a call that was given up |
| a gateway's age, less what is excused | |
| a replica that lags and is slow | the same, or if it answers nothing |
| | what cannot be timed |

The code is no shorter: it has about as many fields and constants, and 90 more lines that time the queues. Renewals' own room, a flood's share, the limits on memory and the slow start of costly writes stay.
