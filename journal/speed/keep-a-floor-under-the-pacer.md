# A replica keeps 1 ms between its frames, even for a lone client

2027-01-10

**Problem.** On one machine, with files in memory, a lone client's get takes 1.9 ms and its put 3.0. etcd takes 1.1 and 1.2.

**How we knew.** `bench/corners`. The times hardly depend on the value's size, and the pacer has two floors of 1 ms: on the quiet after a frame, and on a round.

**Options.** Keep the floors, or remove them and leave only the shares of the measured waits. [The patch](no-floor-under-the-pacer.patch) removes them. It applies to the commit "kv: delete a large range or lease in slices, between other requests".
Three replicas on six cores, three runs each in turns. The host held up the patch's runs more than the others.

| | with the floors | without |
|---|---|---|
| a get of 256 B, ms | 1.9; 1.9; 2.0 | 0.81; 0.77; 0.75 |
| a put of 256 B, ms | 2.6; 3.2; 3.0 | 2.9; 1.5; 2.5 |
| 20 rivals each hold a lock, ms | 176; 188; 185 | 129; 130; 125 |
| `grid` at 5,000 ops/s: CPU, µs an operation | 424; 411; 455 | 576; 664; 560 |
| at 30,000: CPU | 123; 121; 117 | 121; 133; 132 |
| at 30,000: p50, ms | 3.9; 4.0; 4.9 | 6.1; 5.9; 5.6 |
| the peak with 1,024 outstanding, ops/s | 74,100; 71,700; 74,600 | 70,300; 73,300; 71,700 |

**Choice.** Keep them. With round trips of 10 ms neither floor is reached, so only a group on one fast network is concerned. There a crowd would lose more than a lone client gains.
A rule that drops the floors only while each batch has one request might give both. It was not tried.

**Wrong guesses.** We expected the shares alone to lengthen the rounds as soon as a load needed it. At 30,000 ops/s the median wait rose instead.
