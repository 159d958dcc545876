# History as an undo log

## The problem

etcd's clients read past revisions and watch from them, so we must keep history.
A minute of the `grid` mix is about a million revisions. It has to live in the
store, where it is checked and repaired, and the store hashes a whole chunk for
each that an entry touches. One thread on each replica pays for all of it.

## Options

Only the last was built; the others were ruled out by counting accesses.

- **Versions beside each key.** Past reads are one seek, but trimming is a second
  random write for every write, and it dirties chunks all over the checkpoint.
- **A log of new values.** Sequential, but each live value is then stored twice,
  and the value that a trimmed write made must still be kept somewhere.
- **A log of replaced values.** Sequential, and no value is stored twice. The
  price is that the value which an event wrote must be found by walking back
  from the key's current record.

Deleted keys leave a tombstone in a table of their own, so that a scan of live
keys never wades through the dead ones that locks and queues leave behind.

## What the walk costs

Under Zipf the busiest key has tens of thousands of links. So each record also
points to its key's first write in five nested blocks of revisions (2^5 to 2^17).
A key that is seldom written has none to store. Rows go into the store in pages
of about 3.5 KB.

One run each of `BenchmarkMachine`, side by side on a busy machine, with a
million records and 1.59 million revisions of history:

| | one `grid` write | read at the oldest revision | 256 events from anywhere | history |
| --- | --- | --- | --- | --- |
| as built | 4.2 µs | 15 µs | 1.4 ms | 145 MB |
| no shortcuts | 4.1 µs | 2,963 µs | 40 ms | 143 MB |
| one row per change, no pages | 4.6 µs | 15 µs | 1.1 ms | 195 MB |

I expected pages to matter for speed. They save a tenth, which is near the noise;
what they really save is a quarter of the space.

At 8 million records a page of 1,000 events took 20 ms, too long to hold up the
writes behind it. Pages now stop at 256 events, which took 4.3 ms. The default
256 MiB held 1.3 million revisions of the `grid` and `writes` mixes together:
74 seconds of `grid` at 50,000 operations a second.

## It also gives rollback

A transaction can fail half way: a counter overflows, the quota is reached, or a
put with `ignore_lease` follows an open-ended delete of its key, which crashes
etcd 3.7.4. Writes go straight to the store, and the replaced records that
history needs anyway put it back.

## Where the time goes

With 8 million records, on a machine with a load of 20 to 37 on 32 cores:

| | µs for one |
| --- | --- |
| put / compare-and-set / add / renew | 7.0 / 9.8 / 3.4 / 2.9 |
| a write of the `grid` mix / of the `writes` mix | 5.0 / 5.6 |
| a read | 5.1 |

That is about 200,000 writes a second, short of the 300,000 that was the aim. In
a profile about 70% is inside the store, and finding and proving the chunk is the
largest part. With 2,000 records the mixes still take 3.7 and 4.0 µs, so cache
misses are not the whole story. A chunk was then proved again at every access.
[Later](31-apply.md) we proved it once for a read and the write that
follows, which paid, and fetched an entry's chunks ahead, which did not.
