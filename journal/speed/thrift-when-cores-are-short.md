# Wake up less while the cores are short

2027-01-08

**Problem.** [Nine separate virtual machines](../results/2027-01-08-nine-separate-cheap-machines.md) of two cores failed a sixth to a third of `grid` at 50,000 ops/s, though they had some idle time.

**How we knew.** Each replica logged its waits, limit and cores once a second. Keelhaul had 0.7 of a core, and the network's tunnels and the kernel 0.8. The idle time was not really there:
a machine with 0.47 of a core idle lost 0.05 to its host, and one with 0.17 idle lost 0.28. When several replicas were slow in the same second, waits passed 300 ms, clients sent copies, and packets doubled within two seconds.

**Options.** One build had fourteen switches ("frontend: try cures for separate machines behind knobs"). A run at 40,000 ops/s had 64 turns of 3 s, in random order, and each switch was on in half of them,
independently of the others. So each row is what that switch changed by itself. The means were 9.6% failed, a p50 of 164 ms and a p99 of 493 among the served.

| switch | failed, points | p50, ms | p99 | idle, % of a core | lost to the host |
| --- | --- | --- | --- | --- | --- |
| **two processors for Go, not four** | -7.7 | -63 | -228 | +8.2 | -5.6 |
| **`SCHED_BATCH`: a thread that wakes preempts nobody** | -5.6 | -60 | -194 | +3.3 | -2.8 |
| **CUBIC in place of this kernel's BBR** | -4.5 | -43 | -152 | +2.3 | -1.5 |
| **rounds of 24 ms** | -3.4 | -28 | -29 | +5.6 | -3.9 |
| **between rounds, quiet for a quarter of the latency** | -3.3 | -14 | -3 | +1.7 | -1.4 |
| no scrubbing | -5.6 | -53 | -148 | +4.1 | -1.7 |
| about four times the room for garbage | -5.7 | -28 | -115 | +1.6 | -2.0 |
| the checkpointer rests while requests wait over 80 ms | -3.7 | -16 | -47 | +2.7 | -1.6 |
| the checkpointer always has a low priority | -4.5 | -18 | -31 | +0.3 | -0.2 |
| late batches are fetched after 200 ms, not 50 | -1.8 | -14 | -40 | +1.3 | -0.7 |
| peers are read every 3 ms, not 1 | +3.7 | +2 | -15 | +0.3 | +0.1 |
| delayed acknowledgements to clients | +2.3 | +14 | +15 | +0.8 | -1.4 |
| forward when 8 entries behind, not 32 | +4.5 | +10 | +76 | -0.5 | +0.7 |
| clients are read every 6 ms, not 2 | +4.3 | +36 | +188 | -1.0 | +1.3 |
| *standard error* | 3.0 | 18 | 77 | 1.7 | 1.0 |

**Choice.** The five in bold. Four of them cost latency where cores are plenty: [four processors](background-work-gives-way.md) and short rounds won on one machine. So they apply only to a busy process
on under four cores, once others have taken 25% to 60% of those for 3 s. We forced them on in one torture run, on a machine with seven times more threads than cores. A follower then lost its leader for 34 ms, 30 s after the last fault, which failed the run.
The same seed passed with the real build, though that had such lapses too, earlier on. So the cause is not known, and a starved process does without them. BBR is always replaced, on gRPC clients' connections and on the peers' control lanes.
The pace of scrubbing is a promise, and the room for garbage is a matter for every machine. A resting checkpointer served 26,000 to 27,000 against 21,000 after a power cut, but would lengthen the warming and the next replay.

**Wrong guesses.** That the limit throttled the group. With an aim of 150 ms in place of 110, and one refusal in 8 inviting a retry, 29% and 20% of 50,000 failed against 25% and 29%, and p99 doubled.
That a crowded replica should always invite a retry, since others have room. Then 41% to 56% failed, the rest took 2 to 3 s, and that lasted until we switched it off after 80 s.
That one processor would be better still: it left more idle time, but 22% to 34% of 50,000 failed. And that turns of 8 s, one switch at a time, would tell anything: the same settings gave a p50 of 82 to 113.

**What it does not cure.** The machines differ more than all these switches do. With an earlier choice of nine, a few of which were varied, one set served 50,000 for 48 s with none failed, and a p99 of 280 to 430. With none of them it collapsed within 6 s.
The table's set failed about a quarter of 50,000 with the first five.

**On one machine** it never switched on, in a calm run, an overload, and a run with four replicas starved. Others took at most 0.13 of a core from the busiest replica. That rig uses CUBIC anyway.
