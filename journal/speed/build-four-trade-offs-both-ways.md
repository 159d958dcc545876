# Four trade-offs were each built both ways, and compared within one run

2027-01-04

**Problem.** Four choices in the design could each go the other way: [who sends a
batch](small-batches-go-through-the-leader.md), [who executes a read](one-replica-executes-a-read.md), [when an entry is
applied](apply-after-commit.md), and [how many syncs an entry costs](sync-the-log-and-then-the-mark.md).

**How we knew.** We built each alternative, as small as would really work under the benchmark, which checks every
answer. The versions took turns every 3 s inside one run: `grid` at 2 GB, nine replicas on one 32-core machine,
checkpoints off. Waits are medians of six seconds each, in ms. The peak is through our own client, over four seconds
each.

**Options.** Equal settings give a p99 anywhere from 17 to 39, so that column shows no difference.

| | 50,000 ops/s: p50 | p99 | cores | peak ops/s |
| --- | --- | --- | --- | --- |
| as it is | 8.2 | 26 | 14.7 | 236,000 |
| the leader never sends another replica's batch (no [hub](relay-votes-through-the-leader.md)) | 8.3 | 23 | 16.5 | 233,000 |
| the leader sends every batch | 8.3 | 21 | 14.6 | 239,000 |
| reads are executed by all | 10.0 | 25 | 14.9 | 182,000 |
| apply on accept | 8.1 | 22 | 14.4 | 244,000 |
| one sync | 6.8 | 21 | 14.9 | 249,000 |

**Choice.** The design stayed as it is, for the reasons on the four pages. The alternatives are in `aae3a4a`, behind
`KEELHAUL_TRY_*` variables, and were removed in `d662b73`. None of them ran in the simulator.

**Wrong guesses.** They are on the pages for [batches](small-batches-go-through-the-leader.md) and for
[applying](apply-after-commit.md).
