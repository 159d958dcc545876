# Revoking a client gave its lock to another while it still worked

2027-01-06

**How it showed.** The tester of the earlier fixes revoked a client that held a lock with a TTL of 61 s. The next waiter began at once, and the first
went on for 55 s.

**Cause.** `cert revoke` ended all leases of over a minute, so that a hoard of them would not outlast its owner. Their holder was shut out, and could
not learn of it.

**Fix.** The command spares every lease that holds a key, and says so. Our client gives up a lease of over a minute when its certificate is refused.

**Test.** `TestRevocationGivesNobodyALockEarly`, in `test/security`.

**Cost.** A revoked client's long leases stay until the operator has deleted their keys.
