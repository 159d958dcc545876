# Stamps fell when the disks forgot an epoch

2027-01-09

**How it showed.** A tester put all data disks back, or wiped them, and set the clocks an hour slow. The next epoch and its index were below the last, though `keys/rN.kept` was never touched.
Writes that an epoch had given up also came back, if its replicas were wiped before the holders returned. Both had been filed as impossible to mend.

**Cause.** Only the marks and the logs recorded an epoch. The proofs of impossibility took those for all that a replica has.

**Fix.** Each replica keeps [a landmark](../protocol/the-last-epoch-is-kept-beside-the-keys.md) beside its keys.

**Test.** The stories in `internal/lab/sim/landmark_test.go`, the mutants `lm1` to `lm6`, and `spec/landmarks.pml`.

**Cost.** Nine more bytes in a status, and two small syncs before an epoch's first answer.
