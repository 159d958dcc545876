# A lease ended early behind a slow write

2027-01-06

**How it showed.** The tester of ordinary faults sent a renewal behind a transaction of 1.7 s. The answer said 5 s, and the key was gone 3.3 s later.
There was no fault.

**Cause.** The server read the clock for a tick when it took the mail, and the state machine handled the tick after that mail. So the time spent on
the mail went into the next tick, by which the renewed lease's timer was running.

**Fix.** The clock is read when the state machine comes to the tick (`server/stopwatch.go`).

**Test.** `TestTimeSpentBeforeARenewalIsNotCountedAfterIt`.
