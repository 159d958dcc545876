# The end of a replay paged as a new epoch

2027-01-07

**How it showed.** A review of the alerts found with promtool that `KeelhaulNewEpoch` fires when the highest `keelhaul_epoch` dips and returns. Three real replicas gave that dip: after all had stopped,
one that had missed the last epoch started first, and reported epoch 1 until the others were back.

**Cause.** The rule compared the epoch with the lowest of the last half hour, and counted replicas that were not serving.

**Fix.** It compares with the epoch that was last served. If none has been seen to serve for six hours it goes by all replicas, as before, since a false page is better than a missed one.
For the same reason an epoch that opens and never serves pages for up to six hours.

**Test.** The case of the end of a replay, in `deploy/alerts_test.yml`.
