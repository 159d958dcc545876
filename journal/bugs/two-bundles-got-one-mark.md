# Two bundles got one mark

2027-01-09

**How it showed.** An independent tester of [the wait for a pipe's reader](a-failed-ssh-spent-a-seats-mark.md) made a second bundle while the first was waiting. Both had the mark, and both succeeded.

**Cause.** The seat was not locked during the delivery, and a mark that was gone counted as taken.

**Fix.** The lock is held from the last look at the mark until it is removed.

**Test.** `TestABundleSharesItsMarkWithNoneMadeMeanwhile` in `internal/install`.
