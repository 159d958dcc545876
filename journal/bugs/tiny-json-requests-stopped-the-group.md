# Tiny JSON requests stopped the group

2027-01-06

**How it showed.** An independent tester of the clients posted 600 bodies of 168 KB to `/v3/watch` with a limited certificate, and hung up. Each held 32,000
empty requests. On three cores of one machine, the group then answered no write for over two minutes.

**Cause.** [The sums over JSON](json-lay-unchecked-for-its-whole-transfer.md) went over all that the decoder had read ahead, again for each request, and word
by word. And a stream went on decoding a body in memory after its call had ended.

**Fix.** The decoder keeps a copy of its last read, and sums that only up to the end of each request. A stream reads nothing once its call has ended.

**Test.** `TestJSONRequestIsCheckedWithoutWhatLiesBehindIt` and `TestJSONStreamReadsNothingAfterItsCall`.

**Cost.** One more copy of each request, in blocks of up to 16 KiB.
