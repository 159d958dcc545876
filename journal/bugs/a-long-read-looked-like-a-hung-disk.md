# A long read looked like a hung disk

2027-01-06

**How it showed.** An independent tester of the core wiped two replicas of three in a blackout, and gave the third, which was whole, a disk that read 1 to 5 MB a second. After 11 s a reset
opened the empty state. It announced the loss, but it should have waited up to 130 s for that disk.

**Cause.** A reset waits for a replica that is starting only while its count of reads grows. That counted completed calls, and a start reads files of 16 MiB in one call, several at a time.
None ended for 10 s. The watchdog goes by the same calls, and once replaced the worker.

**Fix.** A read of over 2 MiB goes 256 KiB at a time, and each piece counts. The reads of a load are shorter, and are as before.

**Test.** `TestALongReadIsObservedAsItGoes`. In the tester's three cases the reset now waits, and its epoch has every key.
