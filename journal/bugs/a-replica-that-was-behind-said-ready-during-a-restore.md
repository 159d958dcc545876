# A replica that was behind said ready during a restore

2027-01-06

**How it showed.** In the check of the promises, a replica restarted during a restore. `/readyz` said 200 for 0.5 to 3.5 s, while every request to it was refused. Once it also said 503 for 3 s after the restore, while it served.

**Cause.** `/readyz` went by the replica's own state, but a replica that is behind passes its requests to the others.

**Fix.** It goes by the latest state among its own and those of the peers that take requests. Each status says whether a restore is under way.

**Test.** `TestReplicaThatIsBehindKnowsWhetherARestoreIsUnderWay` in `internal/lab/sim`.

**Cost.** The status has one more flag. Earlier programs of this format ignore it and never set it, but they send the epoch of the backup, which does as well unless it is zero.
