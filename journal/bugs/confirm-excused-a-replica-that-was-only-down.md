# `cert confirm` excused a replica that was only down

2027-01-06

**How it showed.** An independent tester of the operator's tools revoked r2 and replaced it. Later, with r2 down, the tester revoked r4 from an older copy of the
group's directory. `cert confirm` said "Revoked", and when r2 came back, out of the others' reach, it let the stolen r4 in.

**Cause.** A seat was taken to be empty if the list revoked its latest keys in this directory. But another copy had given it new ones.

**Fix.** No directory can know that. So a silent seat is excused only if the operator names it with `--gone`, or if no other seat was ever revoked.

**Test.** `TestConfirmExcusesOnlyTheReplicasThatAreNamedAsGone`.
