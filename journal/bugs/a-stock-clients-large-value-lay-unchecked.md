# A stock client's large value lay unchecked for long

2027-01-06

**How it showed.** A review of corrupt memory flipped 13,200 bits blindly in a replica that served values of 1 MB through etcd's API. Six
confirmed puts were corrupt, and 13 reads were wrong.

**Cause.** A request got its checksum only once all of it had arrived and been decoded. A reply lost its checksum when it was encoded, and then
waited in gRPC's buffers for the link and the client.

**Fix.** The listener sums a request as it comes from the socket, and a reply as it goes there, and compares each with a sum that the codec takes. A
request that differs is refused. A reply that differs ends the connection before it is complete. That covers gRPC's messages from 4 KiB, and every reply on a stream.

An independent tester flipped about 19,000 bits blindly, before and after, on one machine. Corrupt puts fell from 17 of 8,202 to 2 of 6,009, and wrong
reads from 19 of 8,172 to none of 5,974. So this narrows the window, and cannot close it. Between two checksums a value is copied, and a stock client would not notice a flip then. The JSON gateway was [covered later](json-lay-unchecked-for-its-whole-transfer.md), and so were [the codec's copies](a-flip-in-the-codecs-copy-got-a-valid-checksum.md).

**Test.** `TestRequestThatChangesInGRPCsBuffersIsRefused` and `TestReplyThatChangesWhileItWaitsIsNotDelivered`.
`TestKnownBugStockClientMissesAFlipBetweenTwoChecksums` shows what is left.

**Cost.** Two passes of CRC-32C over those messages, one over smaller requests, and two allocations for each call.
