# After one flip, the list of revocations was taken for empty

2027-01-06

**How it showed.** The review of memory flipped a bit in Go's table for P-256, and a revoked client wrote again. Blind injections had shown it too.

**Cause.** A replica verified its own list every few seconds, and dropped it if that failed. The group's copy failed in the same way, and counted as
empty.

**Fix.** A list that has verified is from then on guarded by a checksum. One from the state or a file that fails is tried again with the generic
curve, which has no table. If the authority's key is itself corrupt, the worker ends.

**Test.** `TestAListThatOnceVerifiedIsNeverTakenForEmpty`, in `internal/frontend/access`.
