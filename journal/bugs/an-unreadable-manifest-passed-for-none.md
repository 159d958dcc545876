# A manifest that could not be read passed for none

2027-01-09

**How it showed.** An independent tester of the core started replicas that could open no copy of their manifest. A whole group went back to before its first change of members, and set nothing aside. A lone founder served a stale read, and confirmed a write that was then lost.

**Cause.** A read error counted as an absent file, so the replica obeyed the founding members, and took its own later entries for corrupt.

**Fix.** If a copy cannot be read, and no other of the replica's own is intact, it is `unlisted` until it can read one or a peer brings one. The installed copy does not end that, since it may be out of date.

**Test.** `TestAManifestThatCannotBeReadDoesNotPassForNone`.

**Cost.** If no replica can read a copy, the group waits for an operator.

**A second tester** made the whole directory unreadable, and emptied the founder's disk. It served alone again. A lone founder now waits then too: `TestALoneFounderWaitsIfItCannotLookForItsManifest`.
One of several does not, or one rotten directory would keep a replica of an unchanged group out for good. A majority of founders with both faults is like one [restored with its old keys](../../test/CASES.md#lost-data-and-wrong-answers).
