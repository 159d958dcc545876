# A narrowed client could delete others' keys

2027-01-06

**How it showed.** A tester who attacked [the fix for narrowed rights](narrowing-a-clients-rights-cost-it-its-leases.md) had one client with all
rights attach keys to another's lease. The lease's owner was narrowed, revoked the lease, and so deleted keys outside its prefixes.

**Cause.** Clients with all rights share their leases, and that fix gave such a lease to its name whatever keys it held.

**Fix.** A client with prefixes may not revoke a lease that was granted with all rights while that has keys. It may still renew the lease, or let it
run out.

**Test.** `TestNarrowedClientCannotDeleteKeysByRevokingItsOldLease`.

**Cost.** Such a client must delete its keys before it revokes that lease, or wait for the TTL.
