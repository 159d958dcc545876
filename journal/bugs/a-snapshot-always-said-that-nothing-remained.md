# A snapshot always said that nothing remained

2027-01-08

**How it showed.** An independent tester read `Snapshot` until `remaining_bytes` was 0, and kept 0.5 of 20 MB with no error. The first header was also one revision short of the backup.

**Cause.** The field was left at zero, where zero has a meaning. A backup pins nothing: it is of the moment at which it ends, so neither its size nor its revision is known when it begins.

**Fix.** `remaining_bytes` is an estimate from the size of the data, and is zero only in the last message, the SHA-256. In etcd it is zero one message earlier, but a reader that stopped there would have a file that `restore` refuses.
The first header comes with the last page. Of the other fields of the Maintenance service one more was a harmful zero: an empty group's `dbSize`, by which etcdctl 3.7 divides. It is at least 1.

**Test.** `TestSnapshotSaysWhatRemainsAndWhenItWasTaken` and `TestAnEmptyGroupHasASize` in `internal/frontend/etcdapi`.
