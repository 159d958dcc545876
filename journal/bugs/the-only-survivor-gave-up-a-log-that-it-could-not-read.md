# The only survivor gave up a log that it could not read

2027-01-09

**How it showed.** An independent tester of the core wiped two replicas of three, and gave the third's log the wrong owner for 20 s. The survivor renamed the log to junk, and the group served the empty state.

**Cause.** Beside a blank majority a replica [gave up such a log](a-reset-left-out-a-survivor-that-could-not-read-its-log.md), since the reset would not wait for it. Resets have since come to wait if nobody present has a whole state.
Giving up turned that wait into a group with every seat present, and nothing whole.

**Fix.** It gives the log up only shortly before a reset that would really go on: because another survivor is present, or `give_up_after` is set.

**Test.** `TestTheOnlySurvivorKeepsALogThatItCannotRead` in `internal/lab/sim`. Two stories that demanded the old behaviour now run twice: with `give_up_after`, and by default, where the log is moved away if its error lasts.

**Cost.** If the error lasts, the group is in doubt until an operator mends the log or moves it away.
