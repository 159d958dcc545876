# A large value outlasted a restore's lease

2027-01-10

**How it showed.** A tester of the operator's tools restored a backup with one value of 1.4 MB over 0.5 Mbit/s. It failed every time, and advised to try again.

**Cause.** Only a whole step renewed the restore's lease of 20 s, and a value cannot be divided.

**Fix.** While a page is on its way, an empty step goes every 3 s on another connection, to each replica in turn.

**Test.** `TestARestoreOutlastsAValueThatTakesAMinuteToCross`.

**Cost.** None for pages that take under 3 s.
