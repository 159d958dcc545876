# A restart added a TTL to a lease that had a reprieve

2027-01-10

**How it showed.** The developer of [the reprieve](../storage/wait-for-whoever-is-turned-away.md) found it by reading. In `kv`'s model a fleet with one name died as it was coming back, and the replicas restarted a minute later. Of 600 leases, 506 got another TTL, beyond the minute by which one may be late.

**Cause.** A cohort is dropped 5 s after its longest TTL, so a reprieve outlasts it. A replica that restarts has only the cohorts to go by.

**Fix.** While any lease has a reprieve, a replica claims no cohort to be older than its longest TTL. So the cohort stays, and says that the lease has run out. Applying is as it was.

**Test.** `TestARestartAddsNoTimeToAReprieve`.

**Cost.** Claims list up to 128 cohorts for that minute, and not about 70. A restart of a majority that opens no epoch still cuts a reprieve short.
