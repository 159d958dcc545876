# Bear a long queue while it may pass, and keep it short in an overload

2027-01-08

**Problem.** Offered twice its peak, a group served nothing within 300 ms. Yet [the same rule](admit-what-can-be-served-in-120-ms.md) refused 15% of a closed loop's writes, and 4% of a load that separate machines could have served.

**How we knew.** `bench/measure overload` on halved machines (one core and 50 Mbit/s, since the rig cannot offer twice the full peak), with the limit and the waits logged. A full-size run is dear, so we also wrote a model of one replica and its
stock clients. It reproduced the collapse, and the one earlier rule that had worked.

**Options.** These are the model's means over several seeds, in scenes of 8 s. Cells are **the percentage served within 300 ms / that failed,** of the load or of the peak if that is less.
The model changed a little between the groups of rows ("batcher: compare rules of admission on a model"). In the last group, renewals are cheaper, and the first figure at twice the peak leaves out the first 3 s.

| rule | twice the peak, at once | a jittery group at 0.7 of its peak | a group that takes 230 ms | a closed loop that waits 190 ms |
| --- | --- | --- | --- | --- |
| as it was | 26 / 42 | 61 / 28 | 77 / 17 | 95 / 0 |
| scale the limit by 130 ms over the wait | 72 / 21 | 65 / 25 | 29 / 71 | 5 / 95 |
| admit what is served in 140 ms, judged at each answer | 70 / 21 | 88 / 5 | 17 / 83 | 1 / 99 |
| the same with 200 ms | 22 / 46 | 78 / 12 | 22 / 79 | 98 / 0 |
| | | | | |
| the group's own delay and 200 ms, falling to 70 as more are refused | 33 / 33 | 86 / 7 | 95 / 5 | 0 / 100 |
| that, and every refusal soon after a stall invites a retry | 16 / 75 | 41 / 54 | 95 / 5 | 24 / 63 |
| | | | | |
| its own delay and 345 ms; after many refusals, 55 ms | 102 / 6 | 86 / 7 | 100 / 0 | 100 / 0 |

**Choice.** The last. A replica admits everything while it has no queue, and then what it serves in about 400 ms, inviting the rest to retry. Once it has refused as much as it serves in 0.8 s, it is overloaded: it admits what it serves in
about 110 ms, at least 128, and its refusals are final. Both spans grow with the group's own delay. If waits stay long for 1.5 s though next to nothing is admitted, they are taken for that delay. The model is now one of the rule's tests. For a while it stood in for two stricter ones, which was a mistake: they are back, and pass.

Single runs of 5 to 9 s on nine replicas, with 30 MB and 20,000 stock clients. The halved group's peak had been measured earlier, at 47,000 ops/s, and has probably risen since.

| | 140 ms at each answer, at least 640 (halved: 320) | chosen |
| --- | --- | --- |
| halved, 94,000 ops/s at once: served within 300 ms | 4,700 ops/s, and 2% of renewals | after the first 3 s, **48,900 ops/s, and 98% of renewals;** a refusal took 29 ms, and 100 at p99 |
| the same, overloaded after a third as many refusals | | 54,000, and all renewals |
| at 45 Mbit/s, the load then falls to a third | | none fail after the first second |
| `writes` at 50,000 | 10% fail | none; p99 195 ms |
| `grid` at 100,000 | 47% fail (generator 1 s late) | none, though the generator ran 2 s late |
| one core each, 50,000 | | none; p99 104 ms |
| four starved for 3 s of 9 | | 0.4% fail |
| `writes`, 12,288 in flight, no caps | | 131,000 ops/s; none refused |

Two changes followed those runs. A replica that is behind a majority invites every retry. And renewals may be twice the limit, since 4.5% of them had failed on separate machines. Three more ended [the storm after a power cut](../results/2027-01-08-nine-separate-cheap-machines.md#the-storm-after-a-power-cut).
With those, and against a peak measured afresh at 51,000, one run of 8 s served **77% of the peak** within 300 ms, and 87% of renewals. The aim is 80%.

**Wrong guesses.** That judging at each answer would be enough. The floor mattered more: renewals and their copies, all admitted and all late, held the links full by themselves.
That a stall should earn retries: retries are what keeps a group down, and a place in the queue is a retry that costs no packet.
That a replica could save its bare acknowledgement of a request, with `TCP_QUICKACK` off. Linux holds one for 40 ms at most: a call took 1.0 segments if its reply took 20 ms, and 2.0 at 60 or 120.

*Since then* this rule has been [replaced](one-rule-for-overload.md). Its model had no sockets, and the real server still collapsed.

## What it does not cure

- With values of 1.5 KB on 30 Mbit/s, twice the peak of `writes` and its copies filled the links alone. Heartbeats were lost, and replicas that thought themselves cut off invited retries. Almost nothing was served.
  We did not see whether that ends with the excess. Making those refusals final would fail the clients of a replica that really is cut off.
- On [separate machines](../results/2027-01-08-nine-separate-cheap-machines.md), 50,000 ops/s is just over the peak, where a copy costs nearly half of a call. There 16% failed, against 24%, and 40,000 were served but for 150 calls.
- A closed loop that asks again at once after a final refusal can keep a replica overloaded.
