# The end of a replay paged as a new epoch

2027-01-07

**How it showed.** A review of the alerts found with promtool that `KeelhaulNewEpoch` fires when the highest `keelhaul_epoch` dips and returns. Three real replicas gave that dip: after all had stopped,
one that had missed the last epoch started first, and reported epoch 1 until the others were back.

**Cause.** The rule compared the epoch with the lowest of the last half hour, and counted replicas that were not serving.

**Fix.** It compares with the epoch that was last served. If none has been seen to serve for six hours it goes by all replicas, as before, since a false page is better than a missed one.
The highest epoch must also have risen within the half hour. Without that, as an independent tester of the fix showed, a replica that was cut off after the epoch had fallen paged without end.

**Test.** The cases of the end of a replay and of a replica that is cut off, in `deploy/alerts_test.yml`.
