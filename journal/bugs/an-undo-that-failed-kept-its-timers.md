# An undo that failed kept its timers

2027-01-08

**How it showed.** In a test that takes random renewals back, before any release had the bug. A lease of 3 s ended after 2.85.

**Cause.** After an undo, the timers asked the store which renewals were gone. If the undo failed, the store still showed them all, and the load that followed no longer knew that anything had been tentative.
So a cohort's stopwatch survived, and a later cohort with the same number inherited up to 0.35 s. In a larger group a majority's undos would have had to fail, as they do for an entry that replaces over 16 MiB.

**Fix.** Each tentative entry notes the number of the last renewal before it, and the timers forget all beyond that, whatever the store says.

**Test.** `TestNoLeaseEndsEarlyWhateverIsTakenBack`, in `internal/replica`.
