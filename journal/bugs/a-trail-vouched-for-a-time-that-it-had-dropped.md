# An audit trail vouched for a time whose records it had dropped

2027-01-09

**How it showed.** An independent tester of the operator's tools paused a follower for 1.5 s beside a full trail. `audit` then said that no change was on record, and not `incomplete`, for a time with dozens.

**Cause.** The paused replica's writes came after ones with later times. The trail remembered the time of the last record that it dropped, which could fall.

**Fix.** It remembers the latest time that it has dropped. The tester also read that the gap of a lossy epoch begins at the last record's time, which a lost write may precede by such a pause. That is open.

**Test.** `TestDroppingALateRecordVouchesForNoneThatWentBefore`.
