# The wait after a pause held writes too long

2027-01-07

**How it showed.** An independent tester of [the wait after a pause](a-replica-that-woke-ran-writes-that-were-given-up.md) let a replica run for 200 ms at a time, and stopped it for 600. No stock client's write was served, and all had been before.
A quota on processor time did the same. And after one pause, a lock went to a client that had hung up, 6 times of 6, if its holder unlocked just then.

**Cause.** Each new pause began the wait again. And the write that takes such a client out of the queue waited too, although nothing can cancel it.

**Fix.** A write waits once, and only if its context can end. A further tester then let a second pause begin during that wait, which used it up: an old Unlock ran in 7 of 12 tries.
So after such a pause the write waits 25 ms more, once. It then ran in none of 6. Of 600 puts that were given up under repeated pauses, 1 ran late, where 205 had before any of this.

**Test.** `TestPausesThatRepeatHoldAWriteOnlyOnce`, `TestWriteThatWasGivenUpDuringAFurtherPauseIsNotRun` and `TestWriteThatCannotBeGivenUpDoesNotWait`.

**Cost.** A replica that runs for only 200 ms between stops of 1.5 s serves no write of a stock client with a timeout of 0.5 s, where it served a quarter.
Under a quota of 60 ms a second the slowest put took 3 s, and had taken 2.

**Still open.** A third pause that begins within those 25 ms uses them up too, and a write that is given up during it runs: 357 of 560 aimed tries, against 60 without that last wait.
We keep it, since the case that it mends takes only two pauses. `TestKnownBugAWriteThatWasGivenUpDuringAThirdPauseIsRun` is expected to fail.
