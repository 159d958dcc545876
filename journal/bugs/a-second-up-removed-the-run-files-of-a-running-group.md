# A second up removed the run files of a running group

2027-01-09

**How it showed.** An independent tester of the operator's commands saw by reading that a second `keelhaul up`, which starts nothing, still empties the run directory as it ends. The next restart of those replicas then counts as a boot of all.

**Cause.** It removed each seat's file, whoever was running the seat.

**Fix.** It removes a file only while it holds the seat's lock, and the seat's ports are free.

**Test.** `TestUpSparesTheRunFileOfAReplicaThatRuns` in `cmd/keelhaul`.
