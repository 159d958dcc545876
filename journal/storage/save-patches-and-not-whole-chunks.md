# A changed chunk is saved as a patch, which names the chunk below it by hash

2027-01-08

**Problem.** A write changes one record, and a save wrote its whole chunk of 2 to 4 KiB. The aim is 6 bytes to the disk for each byte that clients change, with files of at most three times the state.
[Savepoints](start-cold-from-a-map.md) make that harder: they save twice a second, so a busy chunk is written 25 times as often.

**How we knew.** At 2 GB and 50,000 ops/s a replica of `ad3443f` wrote 26 MB/s, or 10.7 bytes for a changed byte, and more once its cleaner had caught up. Of those, 11.1 MB/s were chunks.

**Options.** A model of hours of load gave these bytes for a changed byte, with the log, and reads to replay after a power cut: whole chunks, 10.1 and 34,000; a checkpoint for each half state of log,
4.7 and 347,000; that with a journal of patches, 7.2 and few; a ring of patches that are never merged, 5.2 and 14,000; **chains of at most four, 5.6 and 6,000**. Pebble wrote 13 to 16 for the same writes, and bbolt 33.

**Choice.** Short chains. The checkpoint files then take 5.5 bytes for a changed byte, from 8.9, and those include the savepoints and the map. With the model's log that is **7.4, from 10.8, so the aim of 6 is missed.**

**Wrong guesses.** That the prototype's 5.7 would carry over: it gave a patch 12 bytes of overhead, and one that can be found without a table needs 80. That a cleaner could wait for its budget.
That the patches of busy chunks belong with history. And the first cause that we blamed for a loss after a power cut, which was a real bug, but another.

## The design

- **A patch is two masks and the fresh records.** So insertions and deletions are patches too, and two patches merge by their masks, with no read. A split or a merge is written whole.
- **It names the chunk below by hash.** The plan was a place on the disk. But a piece that parity mends, or a peer supplies, comes back at another place, and files from a shelf under other
  numbers. Each would have broken every chain above. A patch also has the place, as a hint for a cold start.
- **Patches lie in packs of 4 KiB, which are ordinary frames,** so searches, parity and the scrubber needed no new kind. Files of format 2 have none, and open as they are.
- **No invariant ties a chain together.** It is followed at each use. A pin leaves a mark on the pieces below, so that their loss restarts the right checkpoints' rounds.
- **Each patch is applied and hashed before it is written.** The prototype tried a merged patch on the newest version, which passes even if the patch omits a record of one that it replaces.
  The version below is on the disk, so we try it on a *stand-in*: the newest, with blanks for all that the replaced patches dropped.
- **Dead patches are forgotten,** by memory and by the file's table. At 2 GB some 12 million lie in the files, and 1.3 million are of use.
- **The cleaner writes the newest version of a chunk whole, and the older pinned ones as patches on that.**

## Figures

`BenchmarkWear` drives the real store and checkpoint files with the writes of `grid`, and no log. These runs have a sixteenth of the state, the load and the files' size, and their rates are scaled
back to 2 GB. Clients change 2.39 MB/s. A checkpoint comes every 12 s. Each is one run, of which the last 600 to 1,200 s count; the bytes repeat exactly.

| layout | pieces, MB/s | of them moved | map | for a changed byte | files over state |
| --- | --- | --- | --- | --- | --- |
| whole chunks, and no savepoints | 21.1 | | none | 8.9 | 2.06 |
| **patches, as built** | 11.7 | 2.2 | 1.4 | **5.5** | 2.69 |
| the same, with a checkpoint every 50 s | 10.3 | 2.3 | 1.3 | 4.9 | 2.70 |
| the same, with one active file and not two | 14.2 | 4.4 | 1.4 | 6.6 | 2.68 |
| a cursor, but the old budget ("blobs: pace a cursor…") | 13.5 | 4.1 | 1.3 | 6.2 | 2.09 |
| no cursor; at the budget, a cheap file or else the oldest | 11.6 | 2.3 | 1.3 | 5.4 | 2.10 |
| that, with busy chunks' patches among history ("blobs: put the patches of busy chunks…") | 12.2 | 2.5 | 1.3 | 5.7 | 2.11 |
| the last, always taking the cheapest file | 14.0 | 4.2 | 1.3 | 6.4 | 2.11 |

The 11.7 MB/s are history 3.0, patches 3.0, moved chunks 2.2, the tree 2.0, tables 1.0, parity 0.3 and other whole chunks 0.2.

**The layout with no cursor looks as good in less room, and we did not take it.** It rewrites the whole state in one wave whenever the files reach the budget, since no file of bases is cheaper than another.
Its figure is one wave over the length of the window, whatever the budget: 2.3 MB/s in 1,000 s, and 2.8 in 800. We did not measure it over several waves, nor what a wave does to waits.

**The cleaner still chooses its victim.** The plan deleted that. But history dies by itself within two minutes, and must not wait for the cursor: always taking the oldest file cost 18.3 MB/s where taking
cheap ones first cost 14.5, in an early version with smaller packs.

In the rig, `wear` ran one real replica with 200 MB and 32 MiB of history, at 20,000 ops/s of `grid`. These count all that the device was given, the log too. Each is one run, on cores that the
runs shared, so their waits mean nothing.

| build | for a changed byte | files, GB |
| --- | --- | --- |
| `ad3443f` | 8.4 | 0.68 |
| savepoints of whole chunks | 14.9 | 0.71 |
| savepoints of patches | 6.5 to 8.1 in each 30 s at full size; stopped before `wear` had its mean | 0.87 |

So small a state favours `ad3443f`, whose checkpoints then find several changes in a chunk. Our first runs of the two new builds had 256 MiB of history: the rig's edit of the configuration had kept
its length, and so counted as damage. 2 GB and a group of nine are not measured.

## What it costs

- The checkpointer took 0.35 to 0.47 cores on a busy machine, from 0.12. That includes the savepoints, and scans of all patches, which the scale understates.
- Its heap is 0.27 of the state, from 0.14, and the files 2.7 times the state, from 2.06.
- It reads 3,000 times a second, from 650, nearly all for the cursor. Those that miss the page cache count against a cheap disk's 3,000, which is not measured.
- A load without a map, and a refill that this replica serves, read about two pieces for a chunk. Neither is measured.

## Bugs that the new tests found

- **An empty listing of patches passed for an empty table,** since both were signed alike. A power cut that ended a file between the two hid all its blobs. It took 424 power cuts.
- **A moved patch could be dropped from its table before its copy was durable.** We found that by reading, while looking for the first, and wrongly took it for the cause.
- **A checkpoint that was kept for long grew.** Each move left its old bases marked, and wrote whole every version that was far from the newest. We first took that for a limit that was too tight, and raised it twice.
- **A search of an old file took the index from a pinned patch to an unpinned copy.** That was found by reading too.

## What is left

Ordering checkpoints at a tenth of the state saves 0.6, but lengthens every replay from the anchor. Compressing history saved 0.14 in the prototype. Hashes of 12 bytes in a patch would save about 0.07.
So 6 also needs a cheaper log. Nothing leads up a chain, so each victim costs a scan of all patches, under the checkpointer's lock; at 20 GB, several victims should share one.

**Since then.** [Other intervals and a larger state have been measured](what-a-changed-byte-costs-the-disk.md). [The cursor reads from memory](the-cursor-reads-from-memory.md).
