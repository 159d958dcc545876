# Three judges could excuse a loss at a roll call

2027-01-09

**How it showed.** An independent reviewer read the judges. No run is known to have hidden a loss.

**Cause.** Each gave an epoch the benefit of the doubt. The bench took an epoch whose record it could not read for a lossy reset, and also excused a reset that announced no loss.
The simulator excused a roll call if it had not yet seen the entry before it. The witness excused every roll call from the beginning of a fault that destroys writes until the next fault.
Likewise, eight expected failures took any error for their bug.

**Fix.** The bench excuses only a recorded loss or restore, and fails a run with an epoch that it cannot tell. The simulator places a roll call when it is applied, and fails if it cannot.
The witness excuses only the first epoch that clients meet at the fault's end. An expected failure names its symptom with `knownbug.Only`.

**Test.** `TestAResetThatAnnouncesNoLossExcusesNothing`, `TestAnEpochWithoutARecordFailsTheRun`, two more forgeries in `test/witness/blackouts_test.go`,
`TestARollCallAfterAnUnseenEntryIsNoExcuse` and `TestAnotherFaultDoesNotPassForTheBug`.
