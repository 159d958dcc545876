# A renewal dropped a replica's other hosts

2027-01-09

**How it showed.** An independent tester saw by reading that `cert renew r3` forgets the hosts that an earlier `--host` added. Clients that dial those would refuse the replica.

**Cause.** The new certificate was made from the configuration and the flags alone.

**Fix.** Without `--host`, it names the hosts of the last one.

**Test.** `TestRenewalKeepsTheHostsUnlessOthersAreGiven` in `internal/config`.
