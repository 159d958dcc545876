# Export printed writes that the group had refused

2027-01-09

**How it showed.** An independent tester of the operator's commands lost five puts to audited keys. `export --requests` printed ten.

**Cause.** It printed every write in the log. One to an audited key is there twice, first refused for want of a label. Any other refused write was printed too.

**Fix.** It always replays the history, and leaves out each write that the replay refuses. Where the replay cannot go, it prints all, and fails.

**Test.** `TestExportLeavesOutRefusedWrites` in `cmd/keelhaul`.

**Cost.** `--requests` takes as much memory as the state, even without `--after`. Applying a request tests one more pointer.
