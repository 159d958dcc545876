# A flip in its list of checkpoints can cost a group of one its keys

2027-01-09

**How it showed.** [The test of single flips](../protocol/verify-memory-before-irreversible-steps.md) excuses it. With the excuse removed, about 15 of 400 seeds, of 30 flips each, had a damaged anchor.
The last flip before it was in `keep.kept` nine times, and in a checkpoint's `held`, `root` or `pin` six times.

**Cause.** The checkpoint store believes its list of the roots to keep. A root that drops out loses its pins, and the cleaner takes its files. A reset then saves the keys from memory, unless the process dies first.
In a larger group the peers have the checkpoint.

**Fix.** None was tried. A checksum over that list and those three fields, verified before the cleaner runs, should end these cases. The pins of single blobs would still be unguarded.

**Test.** `TestKnownBugDamageToItsListOfCheckpointsCostsAGroupOfOneItsKeys`.
