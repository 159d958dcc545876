# The rig's wire hid its own queue

2027-01-08

**How it showed.** In [a storm of retries](../results/2027-01-08-after-all-nine-are-starved.md) batches took 600 ms, though no link was full. The wire used 3.6 of its four cores, and said that it was 9 ms late at p99.

**Cause.** A packet's time began when a pump read it. Before that it lay in a device that holds 20,000, which is about half a second of such a storm. We found that by reading, and did not measure the queue.
Any earlier run that collapsed with the wire near four cores may have measured the rig.

**Fix.** A burst that leaves more to read counts as late by the time since the port's devices were last empty. That is an upper bound, and the report shows at most 100 ms.

**Test.** `TestPacketsThatWaitToBeReadShowAsLateness`.
