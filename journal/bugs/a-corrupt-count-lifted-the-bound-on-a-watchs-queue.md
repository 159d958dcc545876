# A corrupt count lifted the bound on a watch's queue

2027-01-06

**How it showed.** The review of memory flipped the sign of a stream's count of queued events, and stopped reading. The
replica took 2 GiB beside 16 MiB of state.

**Cause.** Both the limit on a queue and the sweep of stale queues went by that count, and nothing restored it.

**Fix.** Each poll counts the queues afresh, and clamps the counts of bytes. The sweep looks at the queues themselves.

**Test.** `TestWrongCountsDoNotLiftTheBoundOnAQueue`.
