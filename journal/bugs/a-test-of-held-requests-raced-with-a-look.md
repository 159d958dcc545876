# A test of held requests raced with a look at the revocations

2027-01-09

**How it showed.** CI refused a commit that had passed it before: `TestRequestsThatWaitForALookAtTheRevocationsCount` failed at once.
Beside busy loops it failed in 349 of 5,000 runs.

**Cause.** The test slept for two seconds of simulated time, which is sixteen of the replica's intervals between looks. So it woke at the same instant as a look.
The group refuses that look, and a refused look rightly refuses the requests that are held for it. If the look came second, none was left to count.
The product was not at fault.

**Fix.** The test lets that instant's look end before it submits. Its load and assertions are the same.
`./check` also ignores Go's cache of test results, which could answer a second run without running anything.

**Test.** The same test, which passed 5,000 of 5,000 runs beside the same busy loops.
