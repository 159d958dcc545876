# A holder that had fetched ahead set nothing aside

2027-01-09

**How it showed.** A change of timing made `TestProofOfARollbackCountsAfterElectionsAndATrim` fail: an epoch announced the loss of a write, but no holder kept a copy. The last release did the same in 2 of 20 seeds.

**Cause.** The holders had fetched the other log's checkpoint and some of its records when the reset came. A chain that starts from the empty state, beside later records, passed for the leftovers of a damaged disk.
So they took the fetched records for their history, and the epoch had kept those.

**Fix.** If the epoch keeps those records, and the mark names the chain's tip, the chain is judged instead (`logsuperseded.go`).

**Test.** `TestHoldersThatHaveFetchedAheadSetTheLostWriteAside`.
