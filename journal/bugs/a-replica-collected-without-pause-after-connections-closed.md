# A replica collected without pause after connections closed

2027-01-07

**How it showed.** An independent tester of [the limit on garbage](garbage-took-a-replica-past-its-bound-on-memory.md) opened 9,000 watching connections, and closed two thirds. One collection then followed another, and on one core
five leases of 3 s were lost. That fix had made it likelier: it now took 6,000.

**Cause.** The objects of the closed connections left gaps between the others. Go counts those against its limit on memory, and the replica's least limit did not allow for them.

**Fix.** The least limit includes the gaps. In that case there were then 73 to 82 MB between collections, and no lease was lost.

**Test.** `TestGapsInTheHeapLeaveRoomForGarbage`.

**Cost.** A replica whose heap has many gaps holds more memory, by up to their size.

The limit is still capped by the usual one, so by the code, gaps of well over 100 MiB could do the same. That has not been run.
