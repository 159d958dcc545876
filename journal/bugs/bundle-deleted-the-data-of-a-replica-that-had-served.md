# Bundle deleted the data of a replica that had served

2027-01-09

**How it showed.** An independent tester of the operator's commands ran three replicas in `init`'s directory with `--mark` elsewhere, and then bundled each seat. All three data directories went, with 100 confirmed keys.

**Cause.** An unchanged mark was taken as proof that the seat had never run, and the data directory was removed unread.

**Fix.** The mark is taken only if every file of the seat is byte for byte what `init` writes, and no replica holds the directory's lock. That is checked again under the lock, and only those files are removed, one by one.

**Test.** `TestABundleDeletesNoDataOfAReplicaThatHasRun` and `TestABundleLeavesAReplicaThatIsStartingAlone` in `internal/install`.
