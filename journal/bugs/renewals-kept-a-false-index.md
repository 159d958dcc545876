# Renewals kept a false index

2027-01-06

**How it showed.** The review of memory flipped a bit in the header that a stream of renewals keeps. Every later renewal
carried the index 1099511628108, and the next put had 333.

**Cause.** The stream repeats its highest header, so that its index never falls, and that header had no checksum. Nor
had the lease's ID, which waits for the reply.

**Fix.** Both have a checksum. If one fails the stream ends, and the client opens another.

**Test.** `TestRenewalsRepeatNoDamagedIndex` and `TestRenewalIsNotCreditedToAnotherLease`.
