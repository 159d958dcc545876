# The index fell in a lossy epoch after a backup from the future

2027-01-06

**How it showed.** A review of the earlier fixes restored a backup whose epoch was a year ahead, made a million writes, and wiped
the majority while the survivor was a hundred writes behind. The new epoch gave out those hundred indexes again.

**Cause.** An epoch's index starts above every seal that is left, and from the clock. Only the clock covers writes of which no
seal is left, and here it was far behind the index.

**Fix.** A lossy epoch whose index is ahead of the clock skips as many indexes again, up to three weeks of writes at full load.
That is slack and not a proof: a survivor that has missed more still gives some out again.

**Test.** `TestIndexRisesThroughALossAfterABackupFromTheFuture` in `internal/lab/sim`.
