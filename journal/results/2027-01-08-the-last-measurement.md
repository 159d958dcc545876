# The last measurement

2027-01-08. A 32-core virtual machine (AMD EPYC) that ran nothing else, with the disks' images in memory. No answer was wrong.

## At 2 GB, on cheap replicas

`29265a2`. Each group was loaded once, and then measured in this order:

    s='--warm-up 6s --duration'
    bench/measure --disks /dev/shm --then "--mix reads $s 20s" --then "--rate 100000 $s 20s" \
      --then "--mix writes $s 20s" --then "starve $s 60s" --then "power-cut $s 42s"

| | group | failed | p50, ms | p99 | p99.9 | µs an operation | disk bytes for a changed byte | memory, GB | files, GB | stolen, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `grid` at `ad3443f` | | 0 | 68.6 | 266 | 369 | 268 | 12.4 | 3.4 | 3.9 | 0.1 |
| `grid` | 1 | 0 | 43.0 | 64.5 | 86 | 166 | 7.1 | 3.6 | 3.4 | 0.4 |
| `grid` | 2 | 0 | 46.6 | 121 | 348 | 188 | 6.8 | 3.6 | 3.5 | 5.3 |
| `grid` | 3 | 0 | 42.0 | 60.9 | 73 | 155 | 7.0 | 3.6 | 3.4 | 0 |
| `reads` | 1 | 0 | 36.9 | 52 | 58 | 125 | 11.9 | 3.6 | 3.5 | 0.1 |
| `reads` | 2 | 0 | 37.4 | 53 | 58 | 125 | 8.8 | 3.6 | 3.5 | 0 |
| `reads` | 3 | 0 | 36.9 | 52 | 59 | 124 | 11.9 | 3.6 | 3.5 | 0 |
| 100,000 | 1 | 0 | 70.7 | 139 | 221 | 128 | 6.9 | 3.8 | 3.8 | 0 |
| 100,000 | 2 | **46%** | 2,687 | | | 224 | 9.3 | 3.9 | 3.8 | 1.2 |
| 100,000 | 3 | 0 | 77.8 | 164 | 244 | 139 | 6.8 | 3.9 | 3.8 | 0.3 |
| `writes` | 1 | 0 | 86.0 | 205 | 324 | 260 | 4.8 | 4.0 | 4.3 | 0 |
| `writes` | 2 | 0 | 86.0 | 191 | 254 | 264 | 4.4 | 4.0 | 4.2 | 0.1 |
| `writes` | 3 | 0 | 86.0 | 186 | 287 | 246 | 4.8 | 4.0 | 4.3 | 0 |
| `starve` | 1 | 13 | 52.2 | 150 | 737 | 150 | 8.4 | 4.0 | 4.6 | 0 |

After the power cut, groups 1 and 3 took a write in 8.2 and 6.3 s, and four fifths of the load in 22 and 14 s. They lost no lease. At 32 s they were still warming, and failing over 1% of requests.
The rig's wire was over 100 ms late in both, and its generator 2.9 and 0.9 s. Our limit of 375 s for the whole run ended group 2 during its power cut's window, which so has no result.

**Group 2 collapsed in the sixth second at 100,000 ops/s,** and did not recover within that window. The wire was over 100 ms late there too, and the generator 1.8 s. We do not know which gave way first. Later the server was found to [collapse by itself](../clients/one-rule-for-overload.md).

Time allowed only one run of `ad3443f`, just before group 1, and only that group had `starve`. Groups 2 and 3 ran on another machine of the same kind. So this is not three runs in turns.
[An earlier quiet run](2027-01-08-a-full-minute-against-ad3443f.md) of `ad3443f` had a p99 of 274 ms, and 250 µs.

## The peak

`0f75b67` and etcd 3.7.4 in turns: nine replicas of two cores, no caps, 100 MB, 1,000 plain connections, 7 s after 2. Each group served the three mixes in this order. The requests in flight are in brackets.

| ops/s | etcd | Keelhaul | ratio of medians |
| --- | --- | --- | --- |
| `grid` | 26,302 (2,048); 26,104 (3,072); 27,445 (4,096) | 189,741; 211,034; 207,921 (8,192) | 7.9 |
| `reads` | 49,736; 57,459; 56,879 (4,096) | 341,418; 367,685; 376,377 (12,288), with the load's cores full | 6.5 |
| `writes` | 20,825; 22,628; 22,544 (2,048) | 94,734; 110,763; 115,811 (8,192), with 0.31%, 0.09% and none refused | 4.9 |

## Interfaces

Three replicas and their callers on eight cores. One run with 50 callers; the adds are of `0f75b67`.

| a follower's µs for a call | HTTP | clientv3 | Keelhaul's client | one that all share |
| --- | --- | --- | --- | --- |
| add | 102, at 13,278 a second | | 52, at 13,723 | 32, at 14,181 |
| get of 30 B | 91 | 41 | 35 | |
| 50 KB of letters | 277 | 135 | 126 | |
| 50 KB of other bytes | 311 | 139 | 126 | |

So [the crowded machine](../speed/large-reads-over-http-and-long-scans.md) did flatter HTTP, and reads still miss their aim of twice gRPC's cost.

| a scan of 5,000 keys, ms; two runs of 60, in turns | clientv3 | Keelhaul's client | etcd's JSON |
| --- | --- | --- | --- |
| `ad3443f` | 9.9; 9.5 | 7.8; 7.9 | 17.8; 19.4 |
| `29265a2` | 9.2; 9.0 | **8.3; 9.3** | 16.6; 18.8 |
