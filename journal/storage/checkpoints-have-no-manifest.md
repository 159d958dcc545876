# Checkpoints have no manifest: a checkpoint is held when a walk from its root finds every blob

2027-01-04

**Problem.** The *checkpoint store* holds checkpoints on disk as *blobs*. A blob is one chunk of [the
store](keep-state-in-chunks-under-a-fixed-tree.md), or one node of its hash tree. A checkpoint is 550,000 blobs, and
scattered writes change a third of them when 3% of the records change. The disk may hold anything at start, and must
stay within 2.3 times the state.

**How we knew.** Not recorded.

**Options.** (1) Fill holes in place. That would move nothing, but turns each synced megabyte into hundreds of scattered
writes, beside blobs that a torn sector could destroy too. We did not build it to compare. (2) Append-only segments of
16 MiB, and a cleaner. At 2 GB a save after 3% of the records changed took 2.0 to 3.5 s, and the disk levelled at 2.03
times the state.

**Choice.** The second, with nothing on disk that says which checkpoints are held. There is no manifest to lose, and
swapped, old or foreign files are just more blobs.

**Wrong guesses.** Not recorded as guesses. Four bugs of the first version are listed below.

## The design

- **A segment's table is only a short cut.** It is written after the blobs are synced, so it cannot vouch for a torn
  write, and it needs no sync of its own. Without the table, the file is searched for frames. After any corruption is
  found, the file is searched and its table replaced, so a restart does not forget the damage.
- **Blobs are pinned, not reference-counted.** A walk pins the blobs that its root uses. A wrong reference count stays
  wrong, but a lost pin comes back with the next walk, within 30 s.
- **The cleaner waits while a tree node is missing**, since unpinned blobs may lie under that node. Otherwise one
  flipped bit near the root would cost the whole checkpoint.
- **The disk budget is twice the state even when one checkpoint is kept.** Most blobs then become garbage before the
  cleaner has to move them.

## Measured

`go test -bench Life -benchtime 1x ./internal/shelf`: 2 GB, a real disk with a warm cache, steps not paced, one run on a
busy machine (load average about 40 on 32 cores).

| | seconds | |
| --- | --- | --- |
| first save | 4.9 | disk 1.02 times the state |
| a save after 3% of records changed | 2.0 to 3.5 | 763 MB, or 910 to 1,015 MB with cleaning; disk level at 2.03 |
| open, with 4 GB of files | 1.0 | |
| load from nothing | 2.8 | |
| load over an undamaged store | 0.6 | |
| scrub everything after corruption is found | 6.3 | |

## Mistakes

- Choosing a segment to clean counted every entry again after each deleted file: 11 of the benchmark's 83 seconds. Now
  segments are counted again only when pins have changed in bulk.
- Scrambling the checkpoint store's memory showed that a staged blob that is forgotten looks like a blob that was
  written, so a root was reported as held when it was not. Each step now checks that the staged blobs add up.
- The same test found a checksum that zero satisfied.
- It also found that a wanted blob with a wrong height in the tree was requested without end.

## Limits

- Until it finds corruption the scrubber reads 40 MiB/s, so a lone flipped bit in 4 GB can wait 100 s, or eight times
  that if the page cache hides it. Files that are not in the cache are [now](../speed/overwrite-old-segments.md) read at
  10 MiB/s. Open trusts the tables, so it is Load or the scrubber that finds corruption.
- Three checkpoints that share nothing need three times the state. The caller decides how many to keep.

**Since then.** Emptied segments are [overwritten and not deleted](../speed/overwrite-old-segments.md). Slight
corruption [no longer costs a search of its file](../healing/reserve-memory-and-read-in-bulk.md), and a load [reads in
the order of the disk](../healing/load-checkpoints-in-disk-order.md).
