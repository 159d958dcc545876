# A slow watcher was sent a rotten value

2027-01-06

**How it showed.** The review of memory flipped a bit in a value that waited for a slow reader of `keelhaul watch`,
which then printed it.

**Cause.** Events were checked when a batch was taken from the queue. They then waited for the reader, and got a fresh
checksum when their turn came.

**Fix.** Each response can be verified again. Keelhaul's own API does that after it has wrapped the response, and etcd's
just before each message.

**Test.** `TestEventThatIsDamagedBehindASlowReaderGetsNoFreshChecksum` and
`TestEventThatWaitsForASlowReaderIsCheckedAgain`.

**Cost.** An event is hashed once more for each watch that gets it.
