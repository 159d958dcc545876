# A restore revived a lease that was ending

2027-01-06

**How it showed.** The independent check of the promises suspected it from reading. It was shown in a test, and not on real processes.

**Cause.** A lease with very many keys ends in slices, and has a TTL of zero meanwhile. A restore raised that to the shortest TTL, so the
holder could renew a lease that had lost some of its keys.

**Fix.** A TTL of zero is restored as it is, and the lease goes on ending.

**Test.** `TestLeaseThatWasEndingInABackupDoesNotComeBack`.
