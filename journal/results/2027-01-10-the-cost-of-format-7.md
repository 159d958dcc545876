# The cost of format 7

2027-01-10, commit `1ab0bc8`, in turns with `00e228b`. Nine replicas from `keelhaul up` shared an otherwise idle virtual machine of 32 cores with `keelhaul bench`:
`grid` in plain text, 2 GB, 50,000 ops/s for 60 s, with no caps. No request failed, and no answer was wrong.

| | p99, ms | p99.9, ms | replicas' CPU for an operation, µs | time that the cores waited for their host, s |
| --- | --- | --- | --- | --- |
| `00e228b` | 21, 29, 23 | 40, 52, 49 | 288, 289, 289 | 114, 6, 5 |
| `1ab0bc8` | 22, 32, **56** | 38, 61, 112 | 288, 290, 253 | 83, 3, **550** |

The host was busy during the worst run, so that run says little. The other two show no cost in CPU, and a p99 that is 1 and 3 ms higher, which is within the spread.

The simulator held for 20,000 fresh seeds, from 2302550178000: 583,587 faults and 8,042,283 checked answers. The slowest recovery took 17.1 s.
