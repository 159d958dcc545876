# A long refill of a majority opened two epochs

2027-01-08

**How it showed.** In a new story, written to see whether a refill of 20 GB would end. It did, but with a second reset. Nothing more was lost by that.

**Cause.** The reset's leader waits two minutes for its founders, and they then refuse another reset for two minutes more. A refill on a slow link outlasts both.
And a founder stopped refusing when it had the log, a moment before it became a voter. If it was the one that a majority lacked, it granted the second reset in that moment.

**Fix.** A founder refuses until it has stored the entry, with no limit in time. The fetch ends or is refused, and another reset would have the same to fetch.
We first kept the limit, and started it again whenever blobs reached the disk. On a slow enough link it still ran out.

**Test.** `TestMajorityThatTakesManyMinutesToRefillOpensOneEpoch`.
