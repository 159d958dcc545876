# One wrong clock deleted a mirror's history

2027-01-10

**How it showed.** A tester who followed other systems' reports ran a mirror for 3 s with its clock 400 days behind. Once the clock was set, every earlier file went, and `--at` restored later writes.
A reviewer had suspected the same of a step forwards.

**Cause.** The wall clock made a base due and dated it. That base looked older than `--keep`, so all before it were dropped. The reader took times to rise.

**Fix.** Each label also says for how long mirrors have run in the directory, by the monotonic clock. That makes bases due, and a file goes only when both times call it old.
The reader lets times jump either way. The lag goes by the monotonic clock. Each cut brings the group's time. If that differs, the mirror logs `clock`, and `--at` takes that cut only by its exact time.

**Test.** `TestAWrongClockDropsNoFileAndHidesNoCut`, `TestASlowClockGivesNoLaterWritesForATimeInAGap`, `TestATimeThatTheClockShowedTwiceNeedsAStamp`.

**Cost.** Time in which the mirror is stopped does not age its files, and those of an earlier program count as new. `--max-size` still bounds them.
