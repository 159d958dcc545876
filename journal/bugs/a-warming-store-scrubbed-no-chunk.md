# A store that was still warming scrubbed none of its chunks

2027-01-08

**How it showed.** A random test that mixes undos, flipped bits, cuts and cold starts found a flip still there after a whole pass of the scrub. It was never released.

**Cause.** The scrub [goes through the index](../healing/mend-a-bit-where-it-lies.md), and a [cold store's](../storage/start-cold-from-a-map.md) index has stubs. Where the two designs met, that part of the pass was left out until
the store was warm, which at 20 GB is half an hour. No answer was wrong, since each use proves its chunk. But Lemma 10 did not hold, and memory was not compacted.

**Fix.** The scrub passes over stubs and cold slots, and verifies all else.

**Test.** `TestUndosMendsColdStartsAndCutsMix`. It found nothing else. A cut may copy a chunk whose flip is not mended yet; the flush finds that, and the savepoint then waits for a checkpoint.
