# A flip in its list of checkpoints cost a group of one its keys

2027-01-09

**How it showed.** [The test of single flips](../protocol/verify-memory-before-irreversible-steps.md) excuses it. With the excuse removed, about 15 of 400 seeds, of 30 flips each, had a damaged anchor.
The last flip before it was in `keep.kept` nine times, and in a checkpoint's `held`, `root` or `pin` six times.

**Cause.** The checkpoint store believes its list of the roots to keep. A root that drops out loses its pins, and the cleaner takes its files. A reset then saves the keys from memory, unless the process dies first.
In a larger group the peers have the checkpoint.

A test that damaged each list just before the cleaner ran found more of the kind: a blob's pins, its hash, what a patch rests on, the length of a file's lists, and the index.

**Fix.** The cleaner acts on nothing unchecked. The roots to keep have a checksum, and each file's lists a sum, which is verified before a file is given up (`blobs/sound.go`). The index must know each piece that is needed.
If a check fails, the store is opened again. Pins are held twice, and count if either copy has them (`blobs/pins.go`). The same damage to both copies would still pass.

**Test.** `TestDamageToItsListOfCheckpointsCostsAGroupOfOneNoKey`, `TestAFlipInAPinCostsNoChunk` and `TestTheCleanerDoubtsWhatItActsOn`. The test of single flips has lost its excuse, and passed 150 seeds.

**Cost.** Eight more bytes of memory for each blob and patch, and one more pass over the patches for each file that is given up while others have rested on it.
