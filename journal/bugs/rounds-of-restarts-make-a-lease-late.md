# Rounds of restarts make a lease late

2027-01-07

**How it showed.** An independent tester restarted five replicas in turn, one at a time, on an overloaded machine. Leases of 40 and 50 s that nobody renewed ended 1.2 to 2.5 s late after 23 to 36 restarts,
in 4 of 4 runs, against P49. In one of those runs no 0.2 s passed without a successful write. Three replicas, restarted some 50 times without a pause, made them 7.6 s late.
With no restarts they ended within 0.1 s of their time. When a majority restarted together, the outages explained the delay, as promised.

**Cause.** A replica that starts times each cohort from its age in the state, which is up to a claim's interval old. Once a majority has restarted, the age in the state has that loss too,
and the next restarts add theirs. `TestRollingRestartsCostALeaseNothing` allows 2 s for ten rounds, and its pauses are a multiple of that interval, so it loses little.

**Fix.** None was tried. Such a lease is late, and never early.

**Test.** `TestKnownBugRoundsOfRestartsMakeALeaseLate` in `internal/kv`, which is expected to fail: twenty rounds make a lease of two minutes 6.6 s late.
