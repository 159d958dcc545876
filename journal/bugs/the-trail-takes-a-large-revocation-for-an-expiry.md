# The trail takes a large revocation for an expiry

2027-01-09

**How it showed.** An independent tester of the operator's tools revoked a lease with 50,000 audited keys. Between 19,000 and 30,000 of the records said `expire`, and named nobody.

**Cause.** Later slices are deleted by votes on expiry, whose kind and label the records take. The ending's row keeps only its revision.

**Fix.** The request that begins an ending writes its kind, name and address into the ending's row, and every later slice records those. To go by the slice's own request
would blame a client that revokes a lease which has already expired. A record's time is still that of its slice, so a trail stays in order.

The first slice may have no audited key, so a revocation now asks for its label at once if any key of the lease is audited. To ask only when the lease turns out to be large
would throw away a whole slice. That could put a limited client so far into debt that the labelled copy is always refused.

**Test.** `TestTheTrailNamesWhoeverBeganAnEnding` in `internal/kv`. Without the fix, three of its four stories fail. The fourth finishes an ending whose row has no cause.

**Cost.** Format 7. Its first claim sets a flag in the state, as in format 5, so earlier logs replay as they did. An ending that began before that claim
[was still recorded in the old way](a-revocation-before-the-first-claim-passed-for-an-expiry.md).
