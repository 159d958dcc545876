# Times to heal on nine machines

2027-01-04. This page records the runs as they were written up then. The code has changed since, and
[HEALING.md](2027-01-07-healing-in-summary.md) has the latest measurements.

The group was nine replicas with 2 GB of records (2.5 GiB with their history) and 50,000 requests a second on offer, unless a run
says otherwise. Times run from the end of the fault until all nine serve from their own state. The promise is 30 s. No run gave a
wrong answer, or lost a write without a new epoch. Only the quicker machines met the aim of 15 s.

Nine 4-core virtual machines under `grid`, in [the first audit](2027-01-04-first-audit.md), of `abd84cb`: one run, with each kind of fault
one or more times. The machines differ by up to two times in speed. [The journal](../healing/reserve-memory-and-read-in-bulk.md) has the earlier,
worse runs, and [what changed since](../healing/load-checkpoints-in-disk-order.md).

| fault | replicas | seconds |
| --- | --- | --- |
| killed | up to 4 | 7 to 14 |
| power cuts | 1, 5 or 9 | 7 to 23 |
| damage to memory, marks or disks; old, empty and foreign disks | 4 | 6 to 18 |
| damage | 9 | 7 to 27 |
| destroyed | 5 | 10 to 15 |
| destroyed | 8 | 21 |
| wiped, and the survivor corrupt (later commits, but [before a fix](2027-01-05-second-audit.md#the-miss)) | 8 | **40 to 56** |
