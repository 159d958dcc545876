# A replica that was behind said ready during a restore

2027-01-06

**How it showed.** In the check of the promises, a replica restarted during a restore. `/readyz` said 200 for 0.5 to 3.5 s, while every request to it was refused. Once it also said 503 for 3 s after the restore, while it served.

**Cause.** `/readyz` goes by the replica's own state, but a replica that is behind passes its requests to the others.

**Fix.** None yet. The peers' statuses would have to say that a restore is under way, which changes the protocol.

**Test.** `TestKnownBugAReplicaThatIsBehindDoesNotKnowOfARestore` in `internal/lab/sim`.
