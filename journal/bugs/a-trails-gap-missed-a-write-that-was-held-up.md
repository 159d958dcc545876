# A trail's gap missed a lost write that had been held up

2027-01-09

**How it showed.** It was an expected failure. A paused replica's write applied after a later one, and an epoch lost it. For the time that its record had borne, the trail said that it was complete.

**Cause.** A gap begins at the time of the last record that was kept, which is right. The record was wrong: it had the time of its label, though it had applied later.

**Fix.** A label names the index at which it was made. If the trail's last time was recorded after that, the write is dated no earlier. A label that was made later is believed,
so one wrong clock spoils only the writes that were under way beside its own.

**Test.** `TestATrailsGapHasALostWriteThatWasHeldUp` and `TestOneWrongTimeSpoilsNoLabelThatIsMadeLater`.

**Cost.** Format 5, for one number in each label and trail.
