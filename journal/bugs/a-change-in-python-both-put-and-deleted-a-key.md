# A change in Python both put and deleted a key

2027-01-09

**How it showed.** An independent tester of the clients watched two transactions: one put a key and then deleted its range, and the other did the reverse. Python gave the same `Change` for both, so a mirror was wrong after one.

**Cause.** A revision's events were split into two lists, which lost their order.

**Fix.** A `Change` has only each key's last event.

**Test.** `TestAChangeInPythonHasOnlyTheLastEventOfEachKey`.
