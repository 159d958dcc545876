# A million seeds in the simulator

2027-01-05. This page records the runs as they were written up then. The code has changed since, and
[PROMISES.md](2027-01-07-the-77-promises.md) has the latest measurements.

**A million fresh seeds all held** (`sim --from 10100000000 --seeds 1000000`, in one run at `2cc31eb`): a third each of 3, 5 and 9 replicas, with 28 million
faults and 451 million answers checked in 4,883 simulated hours. The slowest recovery took 18.9 s, with a small state.

The commits before it had over 600,000, and more of small groups. Those found bugs, [all](../testing/simulate-small-groups.md) [fixed](../protocol/verify-memory-before-irreversible-steps.md),
and some of them were wrong answers. One took 26 s to recover, for a reason since fixed, and another 22. The last two came in 60,000 seeds just before this run, so a clean run makes further ones rare, not impossible.

At that commit all 53 mutants were caught, 25 fuzzers ran 8 million inputs without a failure (30 million at `1dc636c`), and the race detector reported
nothing in `torture crashes five-destroyed`, on three small replicas.
