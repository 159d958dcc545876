# An idle cut stood for writes that it lacked

2027-01-10

**How it showed.** A tester stopped the mirror of an idle group, wrote a key, and restored `--at` a time 5 s after that write. The key was missing, and the command exited 0.
The first [seeds on the simulated disk](../testing/cut-a-mirrors-power-at-any-change.md) then found a second way, in 3 of 30: a cut of 7 s earlier was given, though the mirror had stopped and a key had changed.

**Cause.** While nothing changed, a mirror stored one cut in 10 s. So the last cut was trusted for 15 s, though nothing showed that the mirror had lived on.
In the second case a next cut did show that nothing had changed, but only up to its label, and the clock had jumped ahead by 7 s in between. A cut that arrived late would have done the same.

**Fix.** A cut stands for 2 s, or until 2 s after a next cut with the same stamp was asked for, by a clock that agreed with the group's. An idle mirror stores a cut every 1.5 s, so it still has every time while it runs.

**Test.** `TestTheLastCutOfAnIdleGroupStandsForNoWriteThatItLacks`, and seeds 12, 27 and 28 of `TestOnTheSimulatedDiskEveryRestoreGivesItsMomentOrRefuses`.

**Cost.** An idle mirror writes and syncs nearly seven times as often, which is a third of what a busy one does.
