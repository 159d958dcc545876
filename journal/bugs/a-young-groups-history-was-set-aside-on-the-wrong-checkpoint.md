# A young group's history was set aside on the wrong checkpoint

2027-01-07

**How it showed.** An independent tester of exports found two cases, both while a log still has the group's first entries. A replica that had had no room for the first checkpoint, and had the whole log, exported
7,300 of 40,050 keys. A survivor whose checkpoint had lost a chunk exported 501 of 32,986.

**Cause.** In the first, a peer was heard before the chain was built. The history was then cut at the base that its last record names, which this replica had never saved.
In the second, the first few entries and the empty state were the only chain that could be built, so the history was put on the empty state, with a hole.

**Fix.** If the mark names no checkpoint, the history follows the empty state as long as the records lead from there to the base, and none is a salvage.
If the chain ends below the base of the last record, and something is left of that checkpoint, both histories are set aside.
A first version asked the mark for that checkpoint. An independent tester of it showed that the mark has moved to the leftovers by then.

**Test.** `TestOwnHistoryOfAWholeLogNeedsNoBase` and `TestBothHistoriesAreSetAsideBesideLeftoversOfTheSameEpoch`.

**Cost.** Such a replica lists two histories, and the operator has to export both to find the better.
