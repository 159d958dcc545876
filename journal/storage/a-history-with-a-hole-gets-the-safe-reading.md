# Where a history's bytes cannot tell, take the safe reading

2027-01-08

**Problem.** `export` [exited 0 on a history that stopped at a hole](../bugs/an-export-that-stops-at-a-hole-passes-for-complete.md), if the replica had lost its mark. And a history that was
[set aside again after a crash](../bugs/a-history-that-is-set-aside-twice-can-lack-records.md) found its name taken, and kept a hole that had since been filled.

**How we knew.** An independent tester's backup ended at position 502 of 2,977 and passed for complete. Another had 1 of 22 keys.

**Options.** The two pages above record what failed: naming a history for its last record, and reading the earlier file to merge it. A zeroed file of 22 MB then took 1.7 GB, a slow disk
delayed a replica by 40 s, and a second file pushed out the only copy of another history.

**Choice.** Guess nothing.

- `export` writes the backup and fails whenever records lie beyond the last that it applied. `Replayed.Complete` is the rule.
- A file's name ends with its number of records. A second try with another number makes a second file, and no file is read or replaced. Files that differ only in that number take one
  place among the four, at the size of the largest, and go together. Names without a number are still read.

**Wrong guesses.** We had rejected the first rule because it fails a backup that has everything, if the replica had only fetched records ahead. That costs an operator a look at another replica,
while the other mistake costs writes. The plan was to count the records that the log lists. But one that cannot be read is skipped in the copy, and the name would again be taken once it was fetched anew. So the
number is that of the records written.

**Cost.** A needless failure now and then, and a second copy of a log on the disk after such a crash. Two tries that lack different records, equally many, still share a name, and the first stays.
