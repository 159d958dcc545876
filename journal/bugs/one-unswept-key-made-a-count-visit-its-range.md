# One unswept key made a count visit its whole range

2027-01-10

**How it showed.** [A tester of format 8](../results/2027-01-10-attempts-to-break-format-8-and-the-mended-state.md) left one key of a large lease under a prefix, and ended the lease.
Each count of that prefix, and each read of it with a limit, then visited all its keys. Those reads delayed the slices, and so prolonged their own cause.

**Cause.** The index counts rows, and an unswept key still has its row. So the index was not used for a range that might have one.

**Fix.** The unswept keys are subtracted. Those of a lease are its attachments, which the index counts too. Those of a deleted range are found by a visit to what is left of that range.
If that is more than half of what is counted, all keys are visited as before, since such a visit need not be made twice. Only reads go this way, so no log replays differently.

**Test.** `TestALeaseThatIsEndingMakesNoCountCostly` demanded a refusal of this read, and now demands the count for under 1,000 units of work. `TestACountVisitsOnlyWhatIsLeftOfARangeThatIsEnding`,
`TestACountIsRightWhileLeasesAndRangesEnd`, and the mixed seeds, which catch the mutant `mx8`.

**Changed tests.** The two tests of flips amid a count used an unswept key to force the visit, and now use a range that is being swept. The share of the code that the recorded log must reach
now leaves out `count.go`, like the other files that serve only reads.

**Cost.** Each such read asks the index twice for each lease that is ending. A read of the last few keys of a range visits as many more as the range has unswept ones.
