# The trail takes a large revocation for an expiry

2027-01-09

**How it showed.** An independent tester of the operator's tools revoked a lease with 50,000 audited keys. Between 19,000 and 30,000 of the records said `expire`, and named nobody.

**Cause.** Later slices are deleted by votes on expiry, whose kind and label the records take. The ending's row keeps only its revision.

**Fix.** None has been tried. The row could keep the kind, name and address. The first slice would then need a label even if it has no audited key. Both change how an entry applies, so earlier logs must be told from later ones.

**Test.** `TestKnownBugTheTrailTakesALargeRevocationForAnExpiry` in `internal/kv`.

**Cost.** None yet.
