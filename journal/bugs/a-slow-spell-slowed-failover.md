# A slow spell made Python and C slow to leave a silent replica

2027-01-09

**How it showed.** A tester delayed replies by 2 s for a while, and later silenced the client's replica. A watch and a read each took 7 s to move on, where `00e228b` took 1 s. That is more than a renewal of a 10 s lease has.

**Cause.** Patience was learnt from calls alone, so a client that only watched kept it for good. It could also take up all of a call's time.

**Fix.** A stream that has caught up gets 1.2 s again, since a replica speaks twice a second however long the path. To that end, four lines without news count as caught up.
A new stream keeps the learnt patience, or a large change might never cross a long path. A call adds no more than a third of its remaining time, or the usual wait if that is longer.

**Test.** `TestAQuietWatchForgetsASlowSpell` and `TestACallLeavesAReplicaThatSlowsDownAndThenHangs` in `test/controllers`.
