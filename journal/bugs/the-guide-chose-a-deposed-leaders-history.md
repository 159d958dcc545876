# The guide chose a deposed leader's history

2027-01-06

**How it showed.** An independent tester of operations cut a leader off with 300 puts in flight, had the others confirm ten more, and wiped a majority. The guide said to take the
export with the highest index. That was the deposed leader's, with none of the ten, and with 300 that never took effect.

**Cause.** A leader that is cut off goes on appending. Logs rank by ballot first, and `export` did not show it.

**Fix.** It prints the ballot of the last record that follows from the checkpoint, and the rule. A log of the highest ballot has every write that an earlier ballot confirmed.
The guide and the alert also say to export on every replica before deleting on any.

**Test.** `TestExportRanksADeposedLeadersLongerHistoryBelowTheTrueOne` in `internal/lab/sim`, and `TestLateSurvivorsExportABackupWithEveryKey` for the output.
