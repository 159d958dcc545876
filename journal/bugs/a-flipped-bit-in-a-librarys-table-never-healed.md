# A flipped bit in a library's table never healed

2027-01-06

**How it showed.** A review of corrupt memory flipped one bit in tables of protobuf, of base64 and of the curve P-256. From then on that replica
stored `63p` for `230`, said that keys were missing, dropped a put's lease, or refused a peer's certificate, and it still said `serving`.
Blind injections had shown the same symptoms.

**Cause.** Those libraries build their tables once, in writable memory, and nothing checked them.

**Fix.** Each second the worker encodes and decodes a sample for every field of etcd's API, as protobuf and as JSON, and multiplies
the curve's generator by 64 numbers that together use its whole table. If any answer differs from the first, the worker ends, and its supervisor starts another.
A stock client can still get a wrong answer in that second, since it sends no checksum.

**Test.** `TestFlippedBitInATableEndsTheWorker` and `TestSamplesCoverEtcdsMessages`.

**Cost.** About half a percent of one core.
