# Revoking a client with all rights left its long leases

2027-01-06

**How it showed.** A review of the commands revoked a client that had all rights. Its empty leases of an hour stayed.

**Cause.** The command lists a name's leases, and the list matched only those that were granted with limited rights.

**Fix.** It matches the name, whatever the rights.

**Test.** `TestRevocationEndsTheLongLeasesOfAClientWithAllRights`, in `test/security`.
