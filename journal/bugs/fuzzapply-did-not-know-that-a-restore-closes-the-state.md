# FuzzApply did not know that a restore closes the state

2027-01-06

**How it showed.** CI's fuzzer failed `FuzzApply` with "too many large requests at once, or a restore is under way", on
a read of all keys.

**Cause.** The test was wrong. It read all keys after each fuzzed request, and a request that begins a restore closed
the state to reads, by design.

**Fix.** After such a request the test demands what must follow a restore that is left unfinished.

**Test.** `FuzzApply` has a seed that begins a restore, which fails the old test with the same message. CI's own input
was not kept.
