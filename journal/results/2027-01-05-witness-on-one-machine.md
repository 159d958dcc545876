# Corruption, partitions and an old disk, on one machine

2027-01-05. This page records the runs as they were written up then. The code has changed since, and
[PROMISES.md](2027-01-07-the-77-promises.md) has the latest measurements.

The group was nine replicas holding 2 GB, at 50,000 operations a second, unless a run says otherwise.

`test/witness` at `2cc31eb`, each run once, on 32 cores with the files in memory.
**This shows nothing of power cuts, real disks or real links.** For those see [the power cuts](2027-01-05-power-cuts.md) and [the audit of an earlier commit](2027-01-05-second-audit.md).

| run | verdict | answers checked | worst wait for service; agreement, s | memory; its bound, MiB |
| --- | --- | --- | --- | --- |
| the usual 15 scenarios | passed | 307,268 | 9.9; 10.9 | 2,979; 4,115 |
| eight wiped, and 300 flips in the ninth | passed | 49,793 | 17.4; 18.9 | 2,904; 4,116 |
| the same blobs lost on all nine, at 100 MB | passed | 48,860 | 3.2; 3.7 | 398; 704 |
| quick resets and a wipe, at 20 MB | passed, but 65 of 81 injections missed | 19,878 | 1.5; 2.6 | 254; 552 |
| one old disk and mark, with the other holders paused, at 20 MB | **failed**; [fixed since](../../docs/OPERATIONS.md#boots-and-power-cuts) | 30,501 | 0.4; 1.2 | 270; 554 |

- The 15 scenarios had 6 partitions, 4 pauses, 4 rounds of stuttering, 22 rounds of kills and 75 injections: 21 into memory, 10 overflowed seals, 14 into files,
  21 destroyed disks and 9 wipes. None of the benchmark's 14.5 million answers was wrong either, but 19.5% of its requests failed. Writes stalled for 16.3 s at most, while all nine kept crashing.
- In the four runs that passed, every loss was announced. After the lost blobs, `export` had all 11,979 acknowledged writes that were given up, in order.
- In the run that failed, 13 replies had falling stamps, 3 keys were not linearizable, and 111 write-once keys were lost, which an epoch announced only later.
- One lease ended 2.9 s late, against the judge's 3. At `7be3bbd` the quick resets had failed a check of the record's own coverage, with 1.09% that could not be replayed against 1%.
