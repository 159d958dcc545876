# A revocation missed a certificate from a clock that was ahead

2027-01-06

**How it showed.** An independent tester of the operator's tools pointed out that `cert revoke --old` said "Revoked", and left a certificate good, if another
copy of the group's directory had issued that one while its clock was ahead. For a replica so did `cert revoke` without `--old`.

**Cause.** The list withdrew all generations below a number, and generations followed the clocks.

**Fix.** Every revocation ends an era of the name's generations, for clients and replicas alike. `--old` adds a second line to the list, which withdraws
the rest of the era above the certificate that is kept. The line is encoded so that a higher number withdraws more. So lists merge as before, and none
undoes another. The next certificate is of the next era. `--old` refuses if this directory has never renewed the name, or if its latest certificate is revoked.

**Test.** `TestRevocationDependsOnNoClock` and `TestRevocationsCoverEveryCopyAndAreNeverUndone`.

**Cost.** `--old` takes 16 bytes more of the list for each name, once. It also withdraws a certificate that another copy really did issue later, since
only clocks could tell the two apart. A copy that cannot reach the group, and does not know of the last `--old`, issues certificates that are revoked
already; it warns that no replica answered. An earlier program keeps and passes on the second line, but does not obey it, and should issue no more certificates.
