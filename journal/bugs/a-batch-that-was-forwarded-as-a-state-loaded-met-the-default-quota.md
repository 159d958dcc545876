# A batch that was forwarded as a state loaded met the default quota

2027-01-06

**How it showed.** `TestNewGroupAnswersNothingBeforeItHasItsQuota` failed on a busy machine, and then in 3 of 362 runs with six at a time.

**Cause.** [A forwarded batch is held](forwarded-requests-met-the-default-quota.md) if the published view says that the group is settling. That view is up to a tick old, and says no such thing
until the state has been loaded. A peer could hear of the load first.

**Fix.** A forwarded batch is also held if that view is not accepting. The node's next turn then decides, with its own view.

**Test.** `TestABatchThatIsForwardedAsTheStateLoadsWaitsForTheQuota`.

**Cost.** A replica that cannot take a forwarded batch refuses it up to 25 ms later.
