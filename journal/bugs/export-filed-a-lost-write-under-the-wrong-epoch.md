# `export` filed a lost write under an epoch that did not lose it

2027-01-06

**How it showed.** The tester of the operator's tools kept a replica away for two epochs, of which the first lost a write at position 4.
`export` listed it under the second, which had lost nothing before position 55.

**Cause.** A replica filed its writes under the epoch that it returned to.

**Fix.** Since [whole histories are kept](../storage/keep-a-superseded-checkpoint-in-place.md), each is named for its own epoch. The help and the
guide still spoke of one position in `keelhaul epochs`, and now say to take the lowest of all later epochs.

**Test.** `TestAHistoryIsNamedForItsOwnEpoch`.
