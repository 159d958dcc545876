# An epoch that nobody remembers gave up nothing

2027-01-09

- **Run 1.** Three replicas hold a write. C is cut off, and A and B are wiped. An order lets them go on, and a read says that the write is gone. They are wiped again, with their marks and their [landmarks](../protocol/the-last-epoch-is-kept-beside-the-keys.md), and C returns.
- **Run 2.** The same, but A and B stay off until the second wipe.

C has heard nothing, and A and B are empty, so all bytes are the same. In run 1 the write should stay away. In run 2 it is confirmed and a present replica holds it, so it must be kept.
Every seat is present, so there is nobody to wait for. The group keeps the write, in a new epoch.

`TestKnownBugAWriteThatWasGivenUpComesBackIfNoLandmarkSaysSo` is run 1. [With a mark left](../bugs/a-write-that-was-given-up-came-back.md) the runs differ.
