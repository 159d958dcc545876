# Many watches made a gateway's move slow on a thin link

2027-01-10

**How it showed.** A tester of clients and gateways kept 8,000 quiet watches behind 128 kbit/s, and stopped the gateway's replica. The gateway served nobody for 5 s, and a change of a few bytes came 50 s late. With 12,000 it was 70 s.

**Cause.** Two lists grew with the watches. A new link carried all marks in one message, ahead of every call. And each read of the history that the move had missed named all the keys, in up to 256 KiB.

**Fix.** A new link's marks cross in slices. Its sieve is empty meanwhile, so it has no feed, and the watches read history. Marks that are made meanwhile go in the message that starts the feed.
If the keys would take over 16 KiB, a gateway names a few wide ranges in their place. It names them all only once that has brought 8 KiB of events, or has met a large revision.

**Test.** `TestAMoveWithManyWatchesHoldsUpNeitherCallsNorChanges` fails without either half. `TestAGapAmongManyWatchesBringsFewChangesThatNobodyWatches` bounds what the wide ranges cost.

**Cost.** Such a gap can let 16 KiB of changes and one large value cross, though nobody watches them.

**What is left.** Where busy keys that nobody watches lie between thousands that are, each read still names them all.
