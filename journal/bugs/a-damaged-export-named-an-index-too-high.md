# A damaged export named an index too high

2027-01-06

**How it showed.** An independent tester of the operator's tools exported a history that had lost a chunk. `export` said "as of index 33064", and the last write in it was 33063.

**Cause.** The export closes the gaps with a reset, which takes an index of its own.

**Fix.** It prints the index from before that reset. The file keeps the later one, which only sets where a restore begins.

**Test.** `TestWritesPastALostPieceAreSetAside` in `internal/lab/sim`.
