# Four trade-offs, each built both ways

The losers are in `aae3a4a`, behind `KEELHAUL_TRY_*` variables, and were removed in `d662b73`. Each was as small as
would really work under the benchmark, which checks every answer. None ran in the simulator.

They took turns every 3 s inside one run: `grid` at 2 GB, nine replicas on one 32-core machine, checkpoints off. Waits
are medians of six seconds each, in ms. The peak is through our own client, over four seconds each.

| | 50,000 ops/s: p50 | p99 | cores | peak ops/s |
| --- | --- | --- | --- | --- |
| as it is | 8.2 | 26 | 14.7 | 236,000 |
| the leader never sends another's batch (no [hub](50-hub.md)) | 8.3 | 23 | 16.5 | 233,000 |
| the leader sends every batch | 8.3 | 21 | 14.6 | 239,000 |
| reads are executed by all | 10.0 | 25 | 14.9 | 182,000 |
| apply on accept | 8.1 | 22 | 14.4 | 244,000 |
| one sync | 6.8 | 21 | 14.9 | 249,000 |

Equal settings give a p99 anywhere from 17 to 39, so that column shows no difference. Each has a page:
[batches](52-who-sends-a-batch.md), [reads](53-reads-on-one-replica.md), [applying](54-apply-after-commit.md),
[syncs](55-two-syncs.md).
