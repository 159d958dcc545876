# The quota's alert measured something else

2027-01-06

**How it showed.** An independent tester of the operator's tools suspected that tiny keys can fill the quota without `KeelhaulNearQuota`. On a real replica, 40,000 keys of six bytes
counted as 1.56 MB and made a state of 1.34 MB. So the alert would have come at 93% of the quota, and not at 80%.

**Cause.** The rule compared the quota with the size of the state. The quota charges 32 bytes for each key, which is more than a key takes there, and does not charge for history.

**Fix.** The new metric `keelhaul_data_bytes` is what the quota counts, and the rule uses it.

**Test.** `TestMetricsShowWhatCountsAgainstTheQuota`, and the case of tiny keys in `deploy/alerts_test.yml`.
