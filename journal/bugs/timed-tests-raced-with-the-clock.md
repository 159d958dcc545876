# Tests of the benchmark, the client and the client port raced with the clock

2027-01-06

**How it showed.** They failed in CI, on a host that withheld half of its processor time.

**Cause.** The tests were wrong: each gave some work a few seconds of real time, and none meant to measure speed.

**Fix.** [They run in simulated time, or go by counts](../testing/timed-tests-run-in-simulated-time.md).

**Test.** Those tests themselves, on a starved machine.
