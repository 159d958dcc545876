# Rounds of restarts made a lease late

2027-01-09

**How it showed.** It was an expected failure of our own tests: a hundred restarts in turn, with no outage, made a lease of two minutes late by more than 2 s.

**Cause.** A restarted replica went on from the age that a majority had claimed, which is up to half a second old. The next took that loss over, and added its own.

**Fix.** A replica adds the time since it saw each seat's claim, up to one interval, and goes on from what a majority has reached by that count.

**Test.** `TestRoundsOfRestartsDoNotMakeALeaseLate`.

**Cost.** None. A claim's way to the log and a tick are still lost in each round, so that lease is 1.55 s late.
