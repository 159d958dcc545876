# The wait after a pause held writes too long

2027-01-07

**How it showed.** An independent tester of [the wait after a pause](a-replica-that-woke-ran-writes-that-were-given-up.md) let a replica run for 200 ms at a time, and stopped it for 600. No stock client's write was served, and all had been before.
A quota on processor time did the same. And after one pause, a lock went to a client that had hung up, 6 times of 6, if its holder unlocked just then.

**Cause.** Each new pause began the wait again. And the write that takes such a client out of the queue waited too, although nothing can cancel it.

**Fix.** A write waits once, and only if its context can end.

**Test.** `TestPausesThatRepeatHoldAWriteOnlyOnce` and `TestWriteThatCannotBeGivenUpDoesNotWait`.

**Cost.** A write that is given up during a second pause, which begins while it waits, may still run.
