# Snappy stays on the wire until the format next changes

2027-01-10

**Problem.** The link is the first limit of a cheap replica, and real values are often JSON.

**How we knew.** [Packing](pack-batches-and-unpack-the-same-bytes.md) leaves little but the values, which Snappy then shortens.

**Options.** Bytes for a write of `grid`, whose setpoints are JSON of uneven length. A replica of nine has about 33 writes in a batch at 100,000 ops/s. The times are the least of five, on a crowded machine.

| | 33 writes | 300 | ns to compress one of 33 | to expand it | an earlier program reads it |
| --- | --- | --- | --- | --- | --- |
| packed alone | 101.8 | 99.5 | | | |
| **Snappy** | **54.2** | **46.0** | 283 | about 100 | |
| S2 | 54.2 | 46.0 | 265 | 98 | yes |
| S2, better | 53.7 | 44.5 | 447 | 207 | yes |
| S2, best | 52.0 | 43.4 | 11,441 | 101 | yes |
| zstd, fastest | 43.2 | 35.3 | 1,064 | 368 | no |

With random values none gains anything.

**Choice.** No change. What earlier programs can read gains 1% to 4%. zstd gains 20%, for about 3 µs a write over nine replicas, and should be taken with the next wire format:
programs of one format must be able to replace each other one machine at a time. [The patch](zstd-on-the-wire.patch) applies to `b2c32617`, and has the measurement, `TestCompression`. It has not run in a group.

**Wrong guesses.** That a better search for matches would help. A batch is a few kilobytes, and what is left is digits, which only an entropy coder shortens.

Withholding the values of compare-and-sets that will lose needs a new format too, and was not built.
