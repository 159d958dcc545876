# A batch of writes is packed, and unpacks to the very same bytes

2027-01-08

**Problem.** Every write crosses eight links, and a link is the limit of cheap hardware. An operation of `grid` took 75 bytes in a batch, after Snappy, of which 45 are values. The target was 55.

**How we knew.** A write has a checksum of 16 bytes and an owner of 10, and a compare-and-set names its key three times. Snappy can shorten only the keys.

**Options.** Bytes for an operation, from `BenchmarkPack` in `internal/kv`. A replica of nine that cuts 200 batches a second has 17 writes in each at 50,000 ops/s, and 33 at 100,000.

| writes in a batch | 17 | 33 | 67 |
| --- | --- | --- | --- |
| plain | 108 | 109 | 110 |
| Snappy, as before; a certificate for each controller | 75.4 | 74.8 | 74.4 |
| **packed;** a certificate for each controller | 58.0 | **56.9** | 56.4 |
| Snappy; one certificate for all | 71.2 | 70.7 | 70.3 |
| **packed;** one certificate for all | 54.6 | **53.4** | 52.8 |

An earlier trial had a fixed form for a renewal and one for a compare-and-set, and took an owner for a number of two bytes. It reached 54. We did not keep its forms, since any other request, such as one with
a session, would have gained nothing.

**Choice.** Packing is a codec without loss, around the batch as it was. So applying, replies and the logs of format 2 are untouched, and a packed batch is told by its first two bytes.

- The nesting of a request's messages is its *shape*. A batch spells each shape once, and then names it in five bits.
- A key says what it drops from the last key of that shape, and what it adds. A number is a difference, so a revision of 14 digits costs no more than a small one.
- An owner goes without its check bits, and not at all if it is that of the request before.
- No request's checksum travels. One checksum of the plain batch does, and the plain batch holds them all. Each replica makes the requests' checksums again, and compares that one. So the client's own checksum
  is still tested where the write is applied, and nothing rests on the order of two checks at the origin.
- A request that comes with a wrong checksum travels as it is, and fails alone. Otherwise one client could fail its neighbours.

Snappy stays, on the wire and on disk, for values that are text. A batch that packing would not shorten by a sixteenth stays plain.

**The target is missed by 2 bytes** when each controller has a certificate. A table of owners would save about 2.5. But a log must replay by itself, so the table would belong to the replicated state, and an origin
would have to pack against a state that it has not reached yet. That is 2 Mbit/s at 100,000 ops/s, and we left it.

**Wrong guesses.** That nothing outside the state machine need know. An entry's limit, and the amount of log that makes a checkpoint due, counted bytes. Replay would have taken twice as long, and
a client with long keys could have put a thousand times the work in an entry. So the header has the plain size, and the leader counts that.

**Cost.** A bit that flips between packing and hashing gives every write of the batch an unknown outcome, and none is applied. Before, it failed one request.
On a busy machine, packing took 1 µs a write at its origin. Unpacking took 0.4 µs on the applying thread of every replica, where a write takes about 10.

On the rig, five replicas at 3,000 ops/s sent each other 1,004 to 1,067 bytes for an operation, against 1,048 to 1,150. Their batches had two writes each, so that says little. It has not been run at full size.
