# An observer missed a leader

2027-01-07

**How it showed.** An independent tester of elections wrote two candidates' keys in one transaction. When the first had led and resigned, `Observe` never named the second, and gave no error. In random histories it missed 48 of 1,424 messages.

**Cause.** It took a leader with the revision of the last one that it had sent for the same leader.

**Fix.** It compares the key too. It then missed none of those messages.

**Test.** `TestObserverHearsLeadersThatOneTransactionWrote`.
