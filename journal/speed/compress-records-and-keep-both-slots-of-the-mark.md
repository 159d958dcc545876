# Records are compressed on disk, and the mark still costs two blocks

2027-01-05

**Problem.** On `grid` at 50,000 operations a second, clients change 2.4 MB/s. The log wrote 5.9 MB/s and the mark 2.7. We wanted 5 for both together.

**How we knew.** The shared machine was too busy to serve that rate. So nine replicas ran in slow motion, at 6,000 operations a second with an entry
about every 24 ms. We took their records for the trials below, and counted the frames in their files. Rates at 50,000 are scaled from those runs.

**Options.** A record averaged 10,978 bytes. Times are the better of two calls, on a busy machine.

| | bytes | µs |
| --- | --- | --- |
| Snappy, from the package s2, as on the wire (chosen) | 7,200 | 11 |
| s2 | 7,196 | 11 |
| s2, at its better level | 7,087 | 44 |
| zstd, at its fastest level | 7,012 | 65 |

**Choice.** A record of 2 KiB or more is compressed with Snappy, if that saves a sixteenth. Each record is compressed alone, so a flipped bit still costs one record, and the
scrub verifies a frame without expanding it. Records fall from about 5.5 MB/s to 3.6. **The target is missed:** at 330 appends a second, the log and the mark come to
about 7.2 MB/s, where the same count gives 9.2 without compression.

**Wrong guesses.** We hoped to gain from what each append repeats. But the mark's copy shrinks only from 783 bytes to 590, which is under 0.1 MB/s, so it stays plain.

## What is left

Of the 3.6 MB/s, 2.2 are the clients' random values, and 0.5 are the checksums of 16 bytes that wrap each request. Each append adds 11.1 KB:
8,192 bytes for the mark's two slots, about 2,050 of padding, and 840 for the mark's copy. [The tables](../storage/a-start-reads-tables-in-place-of-the-log.md) add about 270 bytes for each entry,
which the rates on this page leave out. Spares are filled with zeros only while the log grows.

| appends a second | 330 | 200 | 130 |
| --- | --- | --- | --- |
| log and mark, MB/s, calculated | 7.2 | 5.8 | 5.0 |

So the rest must come from fewer appends, or from a smaller mark. We changed neither.

- **Fewer appends.** 130 a second is one every 7.7 ms, which would add over 2 ms to the mean wait of a write, against 330. On slow links the pace is already one entry in 5 ms.
- **One slot in place of two** would save 1.35 MB/s at 330. But then one bad sector could cost the mark, or else the mark could [go back
  unnoticed](../storage/keep-the-mark-apart-from-the-log.md#when-a-whole-pair-is-unreadable).
- **Writes of 512 bytes** would only move the cost into the device, and a torn write could damage the record before.
