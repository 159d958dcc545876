# An interrupt left half a group

2027-01-09

**How it showed.** An independent tester of the operator's tools pressed Ctrl-C while the first `keelhaul up` made its group. No later `up` started in that directory.

**Cause.** The signal killed the process, so the clean-up after a failure did not run.

**Fix.** `up` and `init` take SIGINT and SIGTERM for a failure, and remove what they have made.

**Test.** `TestAnInterruptLeavesNoHalfOfAGroup` in `cmd/keelhaul`.

**Cost.** None.
