# A burst of costly writes stopped the group for minutes

2027-01-06

**How it showed.** The tester of the core sent 100 transactions within half a second, each within the limit on work. The next write was confirmed
after 116 s. There was no fault.

**Cause.** Each entry was bounded, but the queue of committed entries was not. The leader holds batches back only once applying has lagged for half a
second, and by then each request had an entry, and so a share, of its own.

**Fix.** The leader marks an entry as `Queued` until a majority has applied the first entry of its run. A run shares one limit on work, beyond which
large requests are refused as busy. At most two runs can wait to be applied.

**Test.** `TestBurstOfCostlyEntriesSharesOneLimit`.

**Cost.** An entry has one more flag, and the state one more number, in format 2. A large write that is ordered just behind costly ones is refused,
and retried.
