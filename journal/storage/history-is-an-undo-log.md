# History is an undo log: it keeps the values that writes replaced

2027-01-04

**Problem.** etcd's clients read past revisions and watch from them, so we must keep history. A minute of the `grid` mix
is about a million revisions. History has to live in the store, where it is checked and repaired, and the store hashes
every chunk that an entry touches. One thread on each replica pays for all of it.

**How we knew.** By counting accesses to the store. Only the last option was built.

**Options.** (1) Versions beside each key. A past read is one seek, but trimming is a second random write for every
write, and dirties chunks all over the checkpoint. (2) A log of new values. It is sequential, but each live value is
stored twice, and the value that a trimmed write made must still be kept somewhere. (3) A log of replaced values. It is
sequential, and stores no value twice. But the value that an event wrote must be found by walking back from the key's
current record. As built, a `grid` write took 4.2 µs, and a read at the oldest revision 15 µs.

**Choice.** The third. The default 256 MiB held 1.3 million revisions of the `grid` and `writes` mixes together, which
is 74 seconds of `grid` at 50,000 operations a second.

**Wrong guesses.** We expected that grouping rows into pages would matter for speed. Pages save a tenth of the time,
which is near the noise. What they really save is a quarter of the space.

## What the walk costs

Under Zipf the busiest key has tens of thousands of links to walk. So each record also has shortcuts: it points to its
key's first write in five nested blocks of revisions (2^5 to 2^17). A key that is seldom written has no shortcuts to
store. Rows go into the store in pages of about 3.5 KB. Deleted keys leave a tombstone in a separate table, so that a
scan of live keys never passes over the dead keys that locks and queues leave behind.

One run each of `BenchmarkMachine`, side by side on a busy machine, with a million records and 1.59 million revisions of
history:

| | one `grid` write | read at the oldest revision | 256 events from anywhere | history |
| --- | --- | --- | --- | --- |
| as built | 4.2 µs | 15 µs | 1.4 ms | 145 MB |
| no shortcuts | 4.1 µs | 2,963 µs | 40 ms | 143 MB |
| one row per change, no pages | 4.6 µs | 15 µs | 1.1 ms | 195 MB |

At 8 million records a reply of 1,000 events took 20 ms, too long to hold up the writes behind it. A page of events now
stops at 256, which took 4.3 ms.

## The undo log also gives rollback

A transaction can fail half way: a counter overflows, the quota is reached, or a put with `ignore_lease` follows an
open-ended delete of its key, which crashes etcd 3.7.4. Writes go straight to the store, and the replaced records that
history needs anyway undo them.

## Where the time goes

With 8 million records, on a machine with a load of 20 to 37 on 32 cores:

| | µs for one |
| --- | --- |
| put / compare-and-set / add / renew | 7.0 / 9.8 / 3.4 / 2.9 |
| a write of the `grid` mix / of the `writes` mix | 5.0 / 5.6 |
| a read | 5.1 |

That is about 200,000 writes a second, short of the 300,000 that was the aim. In a profile about 70% is inside the
store, and finding and verifying the chunk is the largest part. With 2,000 records the mixes still take 3.7 and 4.0 µs,
so cache misses are not the only cause.

**Since then.** A chunk was then verified again at every access. [Later](../speed/verify-a-chunk-once-for-each-entry.md)
we verified it once for a read and the write that follows, which paid, and prefetched an entry's chunks, which did not.
