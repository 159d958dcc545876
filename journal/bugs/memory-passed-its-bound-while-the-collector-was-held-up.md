# Memory passed its bound while the collector was held up

2027-01-06

**How it showed.** `TestMemoryUnderAttack` failed in CI by chance, on a host that withheld its processors.

**Cause.** No collection ended, and the client port went on reading.

**Fix.** The port stops reading from a busy client while the heap is over the collector's goal.

**Test.** `TestMemoryUnderAttack` on a starved machine, and `TestEvictedPrincipalWaitsForRunnableGoroutines`.
