# An epoch's record called a lost write kept

2027-01-06

**How it showed.** A review of the protocol let a reset go on from three puts that had never committed. Its record then vouched for an index
which another, confirmed write had had.

**Cause.** The record took the index of the state, confirmed or not. The simulator never read that record.

**Fix.** A lossy reset [vouches only for what is sealed](../protocol/a-reset-compares-before-it-salvages.md).

**Test.** `TestRecordDoesNotHideALossBehindUncommittedEntries`.
