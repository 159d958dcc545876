# A repeated renewal looked like a late lease

2027-01-06

**How it showed.** In an independent tester's run at full size, the judge of `test/witness` found that a lease of 3 s had ended 3 s late. A renewal had been sent to a replica 50 ms
before that was paused, and had returned "lease not found".

**Cause.** The record was wrong, and the lease was on time. The renewal took effect, but its reply did not arrive. etcd's `KeepAliveOnce` then repeated it without saying so, and by then the lease had run out
again. The record had only the last reply, so the judge took the renewal for refused.

**Fix.** The recorder sees each attempt of a renewal, as it did for a revocation. If one has an unknown outcome and a later one is refused, the lease is timed as if it ran out at that refusal. No limit changed.

**Test.** `TestHiddenRenewalsAreNoted`. On three real replicas on one machine, 2,700 renewals were sent in the 30 ms before a pause of 4.5 s. Of those that returned "not found", 314 had
prolonged their lease, and each of these had been repeated. None of the 158 that were tried only once had.
