# The shelf: checkpoints with no manifest

**Problem.** A checkpoint is 550,000 pieces, and scattered writes change a third of them when 3% of the
records change. The disk may hold anything at start, and must stay within 2.3 times the state.

The *shelf* holds checkpoints on disk. A *piece* is one chunk of [the store](10-store.md), or one node of its hash tree.

## Choices

- **Append-only segments of 16 MiB, and a cleaner.** Filling holes in place would move nothing, but it
  turns each synced megabyte into hundreds of scattered writes, beside pieces that a torn sector could
  take with it. We did not build that to compare.
- **Nothing on disk says what is held.** A root is held when a walk from it finds every piece. So there
  is no manifest to lose, and swapped, old or foreign files are just more pieces.
- **A segment's table is only a short cut.** It is written after the pieces are synced, so it cannot
  vouch for a torn write, and it needs no sync of its own. Without it the file is searched for frames.
  After any hit the file is searched and its table replaced, so a restart does not forget the damage.
- **Pins, not counts.** A walk pins the pieces that its root uses. A wrong reference count stays
  wrong; a pin comes back with the next walk, within 30 s.
- **The cleaner waits while a node is missing**, since unpinned pieces may lie under it. Otherwise one
  flipped bit near the root would cost the whole checkpoint.
- **The budget is twice the state even when one checkpoint is kept.** Most pieces die by themselves.

## Measured

`go test -bench Life -benchtime 1x ./internal/shelf`: 2 GB, a real disk with a warm cache, steps not
paced, one run on a busy machine (load average about 40 on 32 cores).

| | seconds | |
| --- | --- | --- |
| first save | 4.9 | disk 1.02 times the state |
| a save after 3% of records changed | 2.0 to 3.5 | 763 MB, or 910 to 1,015 MB with cleaning; disk level at 2.03 |
| open, with 4 GB of files | 1.0 | |
| load from nothing | 2.8 | |
| load over an undamaged store | 0.6 | |
| scrub everything after a hit | 6.3 | |

## Mistakes

- Choosing a victim counted every entry after each deleted file: 11 of the benchmark's 83 seconds. Now
  segments are counted again only when pins have changed in bulk.
- Scrambling the shelf's memory found that a staged piece that is forgotten looks like one that was
  written, so a root was reported held when it was not. Each step now checks that the staged pieces add
  up. It also found a checksum that zero satisfied, and a want with a wrong height that was asked for
  without end.

## Limits

- With no hit the scrubber reads 40 MiB/s, so a lone flipped bit in 4 GB can wait 100 s, or eight
  times that if the page cache hides it. Files that are not in the cache are [now](66-the-disk-and-the-tail.md) read at 10. Open trusts tables: Load or the scrubber finds the rot.
- Three checkpoints that share nothing need three times the state. The caller decides how many to keep.

**Since then.** Emptied segments are [written over and not deleted](66-the-disk-and-the-tail.md). A little rot
[no longer costs a search of its file](48-healing-in-seconds.md), and a load
[reads in the order of the disk](67-loading-and-refilling.md).
