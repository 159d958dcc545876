# A flip in the codec's copy got a valid checksum

2027-01-07

**How it showed.** An independent tester made 5,929 blind injections under load. Stock clients got three wrong answers and two corrupt events, and made two
corrupt writes, all with values of 33 KB or more.

**Cause.** [The listener's checksums](a-stock-clients-large-value-lay-unchecked.md) and the replica's own met at gRPC's codec, but did not overlap. A request was checked in gRPC's buffer,
and its decoded copy had no checksum until it was wrapped. A reply or an event was checked, then encoded, and only then summed. A flip in between got a valid sum.

**Fix.** The copy is made twice. The sum is of the first, the second is used, and their source is checked last.

- A put or a transaction is decoded, wrapped for its checksum, and decoded again. The handler must come to the same checksum, or it refuses the request as not executed.
  Both sums are of the same translation of the same bytes, so no unusual encoding can make them differ.
- The reply to a get, put, delete or transaction, or a watch's events, is encoded, summed, and encoded again into the same buffer. Then its source is verified again. If that fails, or
  the copies differ, the connection ends before the reply is complete. An error in its place might deny a write that has taken effect.

That covers gRPC's messages from 4 KiB. A port with no replica behind it served values of 500 KB for 45 s, while bits were flipped at random in whatever copies of them its heap held:

| | flips | corrupt puts | wrong gets |
| --- | --- | --- | --- |
| before | 14,806 | 43 of 8,615 | 29 of 10,697 |
| after | 15,228 | 1 of 7,598 | 1 of 10,569 |

We suppose that the last two came at the socket, and have not shown it. The blind injections into whole replicas were not repeated.
An independent tester of the fix paused a real follower and flipped a bit in every copy of a value. Before, 340 pauses gave 16 corrupt puts, 13 wrong gets and 3 wrong events. After, 597 gave 3 wrong gets and nothing else.

**What is left.** The moment at the socket, and in TLS, cannot be covered. These could be, and are not:

- JSON, and messages under 4 KiB.
- Other calls, such as those of locks and elections, and the transaction by which clientv3's recipes join a queue.
- The key in a request for a get, a delete or a watch.
- A reply's revisions and other numbers, between their decoding and the first encoding.
- A request whose client pads its frames, while it lies in gRPC's buffers, or cancels it before it is wrapped.

**Test.** `TestRequestThatChangesAfterItIsDecodedIsRefused`, `TestReplyThatChangesBeforeItIsEncodedIsNotDelivered`, `TestEventThatChangesBeforeItIsEncodedIsNotDelivered` and
`TestReplyThatChangesAsItIsEncodedIsNotDelivered`. `FuzzLargeRequestRaisesNoFalseAlarm` sends unknown, repeated, empty and overlong fields, and found no false alarm in 924,000 inputs.
`TestKnownBugStockClientMissesAFlipBetweenTwoChecksums` now flips a bit of a small value.

**Cost.** A large put makes two more copies of its value, which are garbage at once. A large reply takes a second encoding and a second check, in no more memory.
These are microseconds for a call in `BenchmarkPort`, with client and port on one core of a busy machine: the fastest of seven runs, and the median.

| value | put before | put after | get before | get after |
| --- | --- | --- | --- | --- |
| 100 B | 44, 54 | 46, 55 | 46, 52 | 47, 61 |
| 4 KiB | 54, 62 | 59, 73 | 59, 71 | 57, 84 |
| 64 KiB | 158, 207 | 217, 302 | 170, 217 | 176, 251 |
| 1 MiB | 1517, 1914 | 2236, 3376 | 1726, 2343 | 1759, 2397 |

Watches were not timed. Each watch that is sent a large event pays as a get does.
With 400 puts of 1.5 MB in flight on one core, that tester saw a third fewer complete, and the same peak of memory.
