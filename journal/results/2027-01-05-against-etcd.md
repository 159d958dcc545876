# Against etcd and the baseline, on one machine

2027-01-05. This page records the runs as they were written up then. The code has changed since, and
[PERFORMANCE.md](2027-01-07-speed-in-summary.md) has the latest measurements.

[The method](2027-01-07-speed-in-summary.md#method) applies unless a run says otherwise. Waits are in milliseconds.

A 32-core virtual machine (AMD EPYC) ran all nine replicas and the load, and nothing else. etcd 3.7.4, [the baseline](../speed/measure-a-baseline-before-tuning.md)
and Keelhaul `1dc636c` took turns, each on a fresh group that then did all its rows. The cells are the three runs. The host kept the
processors waiting for 84, 10 and 39 s in all during the runs of etcd and the baseline, and for 5, 38 and 17 s during ours.

| | etcd | Keelhaul | ratio of medians | our worst to its best | target |
| --- | --- | --- | --- | --- | --- |
| `grid` peak, ops/s | 27,858; 20,206; 17,566 | 170,654; 167,973; 171,729 | 8.4 | 6.0 | 5 |
| `writes` peak | 14,686; 18,969; 18,994 | 110,974; 116,257; 115,768 | 6.1 | 5.8 | 5 |
| `reads` peak | 67,594; 69,251; 75,709 | 219,772; 230,795; 210,249 | 3.2 | 2.8 | 5, **missed** |
| `grid` peak, our own client | | 249,128; 263,165; 241,061 | 12.3 | 8.7 | 15, **missed** |
| CPU at the `grid` peak, µs/op | 759; 1,062; 1,223 | 121; 122; 119 | 1/8.8 | 1/6.2 | 1/6 |
| at the `writes` peak | 1,385; 1,104; 1,088 | 180; 167; 177 | 1/6.2 | 1/6.1 | 1/6 |
| at the `reads` peak | 325; 328; 297 | 94; 89; 96 | 1/3.5 | 1/3.1 | 1/6, **missed** |
| `grid` at 10,000 ops/s, p99 | 40; 291; 44 | 9; 10; 9 | | | |
| `grid` at 50,000 ops/s, failed | 51%; 49%; 48% in 15 s | none in 60 s | | | none |
| p50 | | 8; 8; 10 | | | |
| p99 | | 27; 26; 127 | | | about 10, **missed** |
| p99.9 | | 44; 39; 256 | | | |
| the generator's lateness, p99 | 1,573; 565; 606 | 2; 3; 4 | | | |
| the same rate through our own client, failed | | none in 30 s | | | none |
| p50 | | 7; 8; 7 | | | |
| p99 | | 15; 28; 15 | | | about 10, **missed** |
| p99.9 | | 25; 38; 23 | | | |
| largest process, GB | 7.0; 6.9; 6.8 | 3.46; 3.42; 3.32 | | | 3.54 |
| disk for a replica, GB | 3.3; 3.2; 3.2 | 5.3; 5.3; 5.2 | | | 7 |
| `kill -9` of all nine until all serve, s | | 8.4; 8.8; 8.3 | | | 30 |

- **Believe about six times on `grid`, not eight.** etcd's median in two earlier series was 27,886 and 31,472 ops/s, and we do not know why it
  was slower here. Against the best of those, at 689 µs, our ratios are 5.4 and 1/5.7. Our own medians there were 179,316 and 174,814.
- Each side had the best number in flight that a short search had found without failures: for etcd 1,024, and 16,384 on `reads`;
  for us 12,288, and 16,384 through our own client. With 4,096, single runs at `aec6562` gave 118,000, 93,000 and 184,000.
- Most of etcd's failures at 50,000 ops/s are requests that were never sent, because too many were still outstanding.
- The p99 of 60 s through etcd's API was 119, 52 and 26 at `abd84cb`, and 31, 55 and 56 at `aa08c8e`, so **it has not clearly improved**. These runs follow
  straight on four peaks. In the worst of each of the last two series writes stalled for about 100 ms; we do not know why.
- After the last fixes, `1dc636c` and `2cc31eb` took turns on the `grid` peak alone: 144,323, 163,611 and 164,014 ops/s before, and 161,354, 163,641 and
  154,649 after, with none failed. The other rows were not measured again.

The baseline had 4,096 in flight (8,192 through our own client), and 15 s at the fixed rate. Nothing failed on either side.

| | baseline, `899ed6f` | `1dc636c` | ratio of medians |
| --- | --- | --- | --- |
| `grid` peak, ops/s | 68,652; 66,955; 65,690 | 170,654; 167,973; 171,729 | 2.5 |
| CPU at that peak, µs/op | 349; 357; 366 | 121; 122; 119 | 1/3.0 |
| `grid` peak, our own client | 91,425; 88,734; 85,898 | 249,128; 263,165; 241,061 | 2.8 |
| `grid` at 50,000 ops/s, p50 and p99 | 23, 88; 25, 81; 25, 90 | 8, 27; 8, 26; 10, 127 | |
