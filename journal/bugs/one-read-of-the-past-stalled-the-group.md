# One read of the past stalled the group

2027-01-06

**How it showed.** The tester of the clients wrote 1.8 million small keys twice, and counted them at the revision in between. The read got no answer
in 30 s, and others' writes stopped for 8 to 26 s. Once the store metered its work, the same read was refused after a second or two, even for a page
of 500 keys.

**Cause.** Every key that had changed since the revision was read back from history, even if it was only to be counted.

**Fix.** A key that was created by that revision and still lives is counted as it is. Keys created or deleted since still cost a read of history each,
so a range with more than about 400,000 of those is refused. [Reads that take too long](reads-ran-on-after-they-were-given-up.md) are stopped.

**Test.** `TestPageOfThePastDoesNotRewindTheKeysThatItOnlyCounts`.
