# The alerts missed an epoch that fell

2027-01-06

**How it showed.** An independent tester of the operator's tools read in the rules that `KeelhaulNewEpoch` fires only if the epoch rises. It can fall, if every counter is gone and
the clocks are behind. That loses all data, and paged nobody.

**Cause.** The rule relied on the promise that epochs rise.

**Fix.** It also fires for half an hour once the epoch of the replicas that are `serving` is below what it was. The others do not count, since a replica may replay an earlier epoch as it starts.

**Test.** The case of an epoch that falls, in `deploy/alerts_test.yml`.
