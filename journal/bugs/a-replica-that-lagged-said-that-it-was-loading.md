# A replica that lagged said that it was loading its state

2027-01-10

**How it showed.** A tester of full-size groups saw two starved replicas log "loading its state and replaying the log", though neither had lost its state. A leader that was paused for 0.4 s did so too.

**Cause.** The state `catching-up` had one line for all of its causes.

**Fix.** The line is now "catching up with the others". Its detail is "loading its state" only while the replica has none.

**Test.** `TestOnlyAReplicaWithoutAStateSaysThatItLoadsOne`, in `internal/server`.
