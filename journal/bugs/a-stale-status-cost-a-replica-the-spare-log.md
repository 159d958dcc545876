# A stale status cost a replica the log that is kept for it

2027-01-09

**How it showed.** A change of timing made two stories fail: a replica that was away for two seconds had to fetch a checkpoint. The last release did the same in 2 of 20 seeds.

**Cause.** The leader keeps no log for a replica that is behind the base already, and judged that by its last status alone. That can be four ticks older than its last confirmation.

**Fix.** The leader goes by the later of the two (`proposals.go`).

**Test.** `TestReplicaThatWasBrieflyAwayFetchesNoCheckpoint` and `TestReplicaThatStaysAwayHoldsTheLogOnlyOnce`.
