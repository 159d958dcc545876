# A forgotten TTL ran only while there was a lease

2027-01-09

**How it showed.** An independent tester of locks restored a backup with no lease, and waited 45 s. The next lock still waited out a forgotten 40 s.

**Cause.** Replicas made claims, which keep the group's time, only for leases and debts.

**Fix.** They also make them until the forgotten TTLs have run out.

**Test.** `TestAForgottenTTLRunsOutInAGroupWithoutLeases`.

**Cost.** An idle group writes for that long, or for an hour if over 16 locks were forgotten.
