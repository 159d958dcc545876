# A group of one kept a flip beside its write

2027-01-10

**How it showed.** A developer who was speeding up the store read how [a group of one checks itself](the-same-flip-on-a-majority-was-believed.md), to see whether chunks could be trusted for longer. In the simulator, one flipped bit then changed a value for good, in silence. It was not shown on real processes.

**Cause.** A chunk that an entry changes is proved, changed in place, and hashed a few requests later. A flip in its other records meanwhile gets into the new hash. The undo takes back only the bytes that were written, so the second run began with the flip, and gave the same root.
The test of this check stood in for a flip with a write, which the undo does take back.

**Fix.** The undo must give the root from before the entry. Otherwise the replica loads and replays. That costs a group of one a third hashing of the changed nodes.

**Test.** `TestGroupOfOneFindsAFlipBesideWhatItsFirstRunWrites`, in `internal/lab/sim`.
