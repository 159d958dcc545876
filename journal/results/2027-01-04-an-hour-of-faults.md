# An hour of random faults

2027-01-04. This page records the runs as they were written up then. The code has changed since, and
[HEALING.md](2027-01-07-healing-in-summary.md) has the latest measurements.

The group was nine replicas with 2 GB of records (2.5 GiB with their history) and 50,000 requests a second on offer, unless a run
says otherwise. Times run from the end of the fault until all nine serve from their own state. The promise is 30 s. No run gave a
wrong answer, or lost a write without a new epoch. `test/audit` was a recorder and judge, written from the documents alone. Its
checks have since moved into [test/witness](../../test/witness).

Commit `40fcb6f`, on nine 4-core virtual machines under `grid`, recorded and judged by `test/audit`. A seed
drew 89 faults, about 36 s apart, on one to four replicas each, 50 of them with the leader: kills, pauses, and every fault of
`keelhaul-lab inject` but `overflow-seal`, which opens an epoch by design. The other seat's disk was a new one. It was run once,
and has not been repeated since loading became faster.

**The run failed**, on time and not on safety. None of 3.1 million recorded answers was wrong, nor any of the benchmark's
183 million. Nothing was lost, and the epoch stayed. Of 1,969 leases none ended early, or over 1.6 s late.

![Each replica's memory and disk over the hour](../../docs/images/hour.svg)

Memory peaked at 3,309 MiB, against a bound of 4,026, and disk at 5,748 MiB, against 8,053. The highest memory in ten minutes
rose by 100 MiB from the first to the last. All nine agreed after 14.4 s at the median, and within 15 s after 51 faults.

- **Four faults took over 30 s:** another seat's disk, 30.1 s; a disk destroyed while it ran, 30.9 s; old data, 36 s; and
  1,024 corrupt places, 48 s, in which the next fault came. A fifth took 30.0 s.
- **No write for 8.5 s, once.** While four killed replicas restarted, a fifth crashed on a counter of its HTTP/2 library that
  had been hit 80 s before. All 372,563 failed requests were then. Otherwise writes stalled for at most 0.3 s. Corruption outside the
  protocol can lie unseen for longer than the 30 s.
- **A watch fell behind, four times.** A stock client's watch with `prev_kv` went on delivering, in order, but lagged by
  1.5 million revisions, over a minute, and then ended with the compaction error. [Since fixed](../clients/read-history-once-for-all-lagging-watchers.md). The judge does not time watches.
