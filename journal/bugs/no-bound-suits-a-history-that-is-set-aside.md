# No bound suits a history that is set aside

2027-01-06

**How it showed.** A review of the promises noted that a replica's disk can pass three times the state plus 1 GiB once it has set a history aside.

**Cause.** The bound is in terms of the present state, and a history is an earlier one.

**Fix.** None is possible without losing data. After an empty epoch the bound is 1 GiB, and the history may be 2 GB that does not compress. It may also be the last copy of
confirmed writes, and no replica can know that an operator has exported it. To spread it over the peers would only raise the size at which it fails. So the disk gives way.
The excess is bounded, by one earlier state with its log and 256 MiB of lesser histories. An alert asks the operator to export it, and deleting its file frees the space.

**Test.** `TestKnownBugHistoriesThatAreSetAsidePassTheBoundOnTheDisk` in `internal/lab/sim`, which is expected to fail.
