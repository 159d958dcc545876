# An export without its index lost every revision

2027-01-06

**How it showed.** An independent tester of storage saw, by reading, that `export` prints index 0 if the chunk with the state's totals is lost. The backup was worse: every key in it had revision 2.

**Cause.** The export mends a damaged state by a reset. Without the totals that reset opened at index 2, and took every higher revision for corrupt.

**Fix.** It opens above the latest revision of any key, and `export` prints that revision with "or later".

**Test.** `TestExportOfACheckpointThatHasLostItsIndexKeepsTheRevisions`.
