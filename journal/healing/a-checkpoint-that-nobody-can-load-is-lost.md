# A checkpoint that nobody can load counts as lost

2027-01-05

**Problem.** Every blob of a checkpoint can have the right hash while the chunks' ranges overlap or leave a gap. Each
replica then held the checkpoint, failed to load it, and tried again for ever. No reset followed, because nobody lacked
anything.

**How we knew.** The [attack on the hash](../security/data-is-named-by-a-keyed-hash.md) put one chunk in two slots, and
the group never started again. That way in is closed, but a flip in a chunk's range while it is being changed does the
same. In the simulator, 36 of 36 such groups had no reset at `fd49ac7`.

**Options.** (1) Call the chunk corrupt, as we do [a malformed chunk](a-malformed-chunk-counts-as-corrupt.md). But no
chunk is wrong by itself, a gap has no chunk to blame, and peers would send the blob back. (2) Repair the ranges while
loading. The root would then differ from the checkpoint's, which needs new cases in the protocol. (3) Have the
checkpoint store report the checkpoint as one that no peer can complete, which the protocol already handles.

**Choice.** The third. After a load that fails with every blob present, the checkpoint store reads the ranges once more
from the disk, since the fault may have been in the loader's memory. If they do not fit, the checkpoint is reported as
stuck, and the ordinary reset salvages it. In 480 simulated groups of 1, 3 and 9, each had one reset and announced all
that it lost. No line of the consensus package changed.

**Wrong guesses.** The first version recorded the finding as the checkpoint store's own seat bit. A damaged seat number
shifted that bit to zero, which matched "no finding", so every checkpoint counted as lost. The test that scrambles the
checkpoint store's memory caught it.

## Details

- **Salvage** leaves out a chunk whose records lie outside its range, and both of two neighbors that overlap, since
  either may be the wrong one. One wrong bound costs at most three chunks. With chunks of 256 bytes, the groups lost 2
  to 13 of 36 keys.
- **The finding expires** after 30 s and has a checksum, because it may itself be damage. If it was true, the next load
  finds it again.
- **The scrubber** now checks that each chunk ends where the next starts. Otherwise a majority could run on with a wrong
  range, and no restarted replica could rejoin. In 36 of 36 runs it found the flip early enough for a replay to repair
  it, with no reset. So the test holds the scrubber back until the flip is in every checkpoint.
- In the test's first form, 8 of 480 runs failed while setting up: one replica was outvoted, could not load the
  majority's checkpoint, and so did not answer a write. That lasts until the majority's scrubbers find the flip, which
  the test was preventing. It now sets up through the leader.
