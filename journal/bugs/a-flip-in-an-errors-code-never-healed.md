# A flip in an error's code never healed

2027-01-09

**How it showed.** By reading, in a review of [the probe of tables](a-flipped-bit-in-a-librarys-table-never-healed.md).

**Cause.** etcd's errors, and the HTTP API's, are made once and kept in writable memory. Clients go by their codes and texts.

**Fix.** The probe reads them each second, and a change ends the worker. It does not read the errors that only explain, or those for malformed gRPC.

**Test.** `TestAFlipInTheCodeOfAnErrorEndsTheWorker` and `TestAnErrorThatItsTableHasLostChangesTheWords`. `TestKnownBugAnExplanationThatRotsIsNotHealed` shows the rest.

**Since then,** on 2027-01-10, the probe also reads the texts of the 20 errors that the APIs pass on from the watches, the rights and the batcher: `TestAFlipInTheExplanationOfAnErrorEndsTheWorker`.
The expected failure now flips a library's error, since nothing lists those. To replace each worker every few hours would bound all such flips. But each replacement is a cold start, which costs far more than a misspelt explanation.
