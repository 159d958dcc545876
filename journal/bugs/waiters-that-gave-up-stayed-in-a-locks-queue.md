# Waiters that gave up stayed in a lock's queue

2027-01-06

**How it showed.** The tester of the API let ten waiters give up together behind a holder. Three or four stayed in the
queue, and one of them later held the lock without knowing.

**Cause.** A waiter left only if its nearest predecessor was still there, and that one had just left. It tried once, and
not at all after a failed read.

**Fix.** After any failure a waiter leaves if any older key is in the queue, and repeats that for ten seconds if it is
refused. A retry that took up the place of a call which then left is told to call again. It used to be told that its lease had
ended.

**Test.** `TestWaiterLeavesThoughTheOneBeforeItHasJustLeft`, `TestWaiterLeavesThoughItsFirstTryIsRefused` and
`TestRetryWhosePlaceHasGoneIsToldToCallAgain`.
