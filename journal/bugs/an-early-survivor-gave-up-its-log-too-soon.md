# An early survivor gave up its log too soon

2027-01-06

**How it showed.** An independent tester of [the fix for unreadable logs in a reset](a-reset-left-out-a-survivor-that-could-not-read-its-log.md) started such a survivor 11 s before the wiped
majority, and ended the error 4 s after that. The new epoch had 30,978 of 40,000 keys. Before that fix it had all.

**Cause.** The survivor counted its 10 s from the first error, and so gave the log up the moment that the majority appeared. The reset would have waited for it.

**Fix.** It keeps the log until the blank majority too has been there for 9 s.

**Test.** `TestASurvivorThatStartsEarlyKeepsItsUnreadableLogForAsLongAsTheResetWaits` in `internal/lab/sim`.
