# A quota could be set beyond what the tree's slots hold

2027-01-08

**How it showed.** By reading, while preparing a run at 20 GB. It was never seen on a real group.

**Cause.** The tree has 16.7 million slots, and `quota` and `history` have no upper bound. A write that needs one more slot fails the store's check. Every replica would fail on the same entry, at every replay.

**Fix.** The store counts its chunks. Beyond fifteen sixteenths of the slots it is full as if by its quota: writes that add are refused, and history is shed. A bound on the settings would not do, since a chunk may hold 1 KB or 1 MB.

**Test.** `TestQuotaAndHistoryBeyondTheTreesSlotsOnlyRefuseWrites`, with a limit of 200 chunks.
