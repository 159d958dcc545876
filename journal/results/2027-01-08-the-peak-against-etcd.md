# The peak against etcd, on two cores each

2027-01-08

`0bb2b72` and etcd 3.7.4 took turns on a quiet 32-core machine: nine replicas, no caps, disks in memory, 200 MB and 1,000 plain connections, for 7 s after 3. No answer was wrong.

    bench/measure peak --size 200MB --plain --connections 1000 --disks /dev/shm --warm-up 3s --duration 7s --mix MIX --side SIDE -- --concurrency N

etcd had another number of requests in flight in each run, and Keelhaul the same in all three. Those are in brackets. The ratio is Keelhaul's median over etcd's best run without failures.

| ops/s | etcd | Keelhaul | ratio | aim |
| --- | --- | --- | --- | --- |
| `grid` | 21,663 (512); 23,968 (1,024); 26,709 (2,048) | 188,179; 206,689; 204,575 (8,192) | 7.7 | 8, **missed** |
| `writes` | 19,825 (1,024); 21,600 (2,048); 25,995, and 6% refused (4,096) | 88,739, and 0.02% failed; 96,107; 100,737 (3,072) | 4.4 | 5, **missed** |
| `reads` | 54,087 (4,096); 48,131 (8,192); 54,407 (16,384) | 386,449; 388,915; 366,729 (12,288) | 7.1 | 5 |

etcd's rate on `grid` was still rising with the number in flight, so that ratio may be too kind. On `reads`, Keelhaul filled the load's cores.
Much of the gain over [the last such runs](../speed/applying-waits-for-memory.md) on the other two came from having fewer in flight: `d123e5f` served 187,463 with 8,192, and 90,030 with 4,096.
