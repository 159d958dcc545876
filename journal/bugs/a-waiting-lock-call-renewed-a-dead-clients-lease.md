# A call that waited for a lock renewed a lease that its client did not

2027-01-09

**How it showed.** After a blackout an independent tester of the clients granted a lease of 10 s, put a key on it, called Lock, and renewed nothing. The key stayed for 20 s.

**Cause.** A call that [waits out a loss](../clients/lock-and-campaign-wait-out-a-loss-before-they-queue.md) renewed its caller's lease, so that the wait would not use it up. A hung client's other keys stayed with it.

**Fix.** The call renews only a lease that it has granted itself, whose ID the client does not know yet.

**Test.** `TestACallThatWaitsOutALossDoesNotRenewItsClientsLease`.

**Cost.** A caller that does not renew its lease can lose it in that wait, as it can behind any holder.
