# A new group ignored its quota at first

2027-01-06

**How it showed.** The review of the API configured a quota of 1 MiB. The first Status said 8 GiB, and a put of 1.1 MB was confirmed.

**Cause.** The quota is part of the state, and a new group has the default until its replicas have voted. They served meanwhile.

**Fix.** Until the first write, a replica whose settings are not the group's holds requests back: until its vote is on record, and for at most 0.6 s
more.

**Test.** `TestNewGroupIsSettlingUntilItHasItsQuota` and `TestRequestsWaitForANewGroupsQuota`.

**Cost.** The first request to a new group can wait a few tenths of a second.

**What is left.** A request that was forwarded was not held, which has [its own page](forwarded-requests-met-the-default-quota.md).
