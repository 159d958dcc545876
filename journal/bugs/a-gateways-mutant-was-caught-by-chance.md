# A gateway's mutant was caught only by chance

2027-01-10

**How it showed.** The gate failed, since `gwc-deadline-stays-at-the-gateway` survived its test. It did so in 88 of 200 runs, also on earlier code.

**Cause.** The test wrote exactly 2 s after the link began, when the gateway's word of each second is due. If that went first, the rig held the write for 100 ms behind it, and any permit had lapsed by then.

**Fix.** A third case writes 437 ms later. The other two are as they were.

**Test.** `TestAWriteDoesNotStartOnOldNewsOfItsClient` now fails in 300 of 300 runs with the mutant, and in none without.
