# A start reads a table for each full segment of the log, and searches only the last segment

2027-01-05

**Problem.** After a power cut a replica has 10 s to serve, on a disk of 40 MiB/s. The log may take 1.5 s of that, which is 60 MB.
But a start read every segment whole, the spares too, and the scrub then read the records again.

**How we knew.** A test wrote 47,000 records of the `grid` mix through the log writer, and trimmed all but the last 17,000 or so.
It then emptied the page cache, started a log writer, and took the bytes read from `/proc/self/io`.

**Options.** (1) Search everything, as before: 453 MB at the start, which would take 11 s on that disk, and 131 MB in the next 10 s.
(2) Skip a segment whose first frame says that it is retired. That leaves the live log, about 200 MB here, and one stale block could hide a
whole segment. (3) A table at the end of each segment. It needs room of an unknown size, and writing it changes the file's change time, so
the table cannot record that time. (4) A table in a file of its own: 25 MB at the start, and 29 MB in the next 10 s. We built only (4).

**Choice.** When a segment is full, or becomes a spare, a *table* is written beside it. The table lists each record's place and entry, without the
batches. A start reads the tables, and searches only the segments that have none. The batches behind a table are verified when they are read or
scrubbed. Damage that is found then is handled like damage that has only just happened.

**Wrong guesses.** We first meant to use the change time alone to tell that a table is stale. But a write with `O_DSYNC` does not make that time durable, so
after a power cut a reused segment could still match its empty table. So a table is erased, and synced, before its segment is written to.

## Why a table cannot lose a record

| what could go wrong | the rule |
| --- | --- |
| A segment is reused, and its old table survives a power cut. | The table is erased first. That is one more synced write for each 16 MiB. |
| Another process changes, swaps or truncates a segment. | The table holds a fingerprint: the segment's number, size, change time and first header. A segment that does not match is searched, so such damage is still found at the start. |
| A damaged record is written again, and the old table lists the bad copy. | Damage, or a dropped record, erases the table. |
| The newest copy of the mark is not found. | Its segment never has a table. |
| A table is wrong in some other way. | The mark names the log's first and last entries. Unless the entries that were found link the two, the log writer erases all tables and searches every segment. |

A table costs nothing but time if it is damaged or missing, so the scrub does not read tables. A data directory that has been copied has new
change times, and its first start searches everything.

## The scrub

The scrub rereads each file that has changed, and at a start every file used to count as changed. Now none does. What is left is the regular
pass of 64 KiB a tick, 2.6 MB/s, which is 6% of the slow disk. That pass now reads past the page cache, as does the check of the files' format, so
the kernel reads nothing ahead for them.

The figures are single runs on a busy shared machine. They count bytes, which the load does not change. No time was measured on a capped disk.

## Tests that had to change

- The mutant that trims the log too early (33b) survived 4,000 seeds. The simulator cuts the power within the first three changes of a trimming write, and erasing the table
  had become the first two. The mutant now skips that erasure too, and is caught at seed 98. Skipping the erasure alone fails none of 2,500 seeds.
- The fault `forge-record` found the frame to spoil by comparing bodies, which fails for a compressed record. It now goes by the frame's header.
