# A reset left out a survivor that could not read its log

2027-01-06

**How it showed.** An independent tester of operations wiped two replicas of three, and gave the third's log the wrong owner. The new epoch had no keys, although the survivor was
there with a whole checkpoint, which it set aside a second later. With the log deleted, the epoch kept that checkpoint.

**Cause.** The survivor gave its log up only once a majority served without it. That majority took it for absent after 10 s, since it had not started.

**Fix.** Beside a blank majority, a replica gives up a log that it cannot read after the usual 10 s, and the others wait 14 s for a replica that reports such errors. To give the log up sooner would have needed
no longer wait, but would have lost the log to errors that pass in time.

**Test.** `TestAResetKeepsTheCheckpointOfASurvivorWhoseLogCannotBeRead` in `internal/lab/sim`.

**Cost.** Such a reset comes up to 4 s later. A survivor that starts over 3 s after the others is still left out, and sets its checkpoint aside.
