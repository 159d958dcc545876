# Reads of history took over a slow replica

2027-01-09

**How it showed.** A developer ran `TestOneClientsWatchesHoldUpNobodyElse` on two cores beside twelve busy loops. It failed in 4 of 4 cases: the honest watch was told that the replica was not serving.

**Cause.** A read of history got more effort the longer the last had taken, which was meant for slow links. On a slow processor that fed on itself. And effort counted events, though a piece of a revision
whose keys had often changed since could do 8 million units of work at any effort. Reads of over 3 s timed out, and were sent again at once. The looks at the list of revocations timed out behind them, so the replica was not ready.

**Fix.** The work of a piece follows its effort. After a long read the broker times an empty one, cuts the effort to what fits in that time and 0.1 s, and rests for the excess, up to a second. The test then passed in 6 of 6 cases.
A read for thousands of watchers gets more effort within that limit, since it costs the broker as much to plan.

**Test.** `TestReadsOfHistoryStayShortOnASlowMachine` and `TestTheWorkOfAPieceFollowsItsEffort`. `TestReadsOfHistoryAreLongOnASlowLink` holds the other side.

**Cost.** Watches on a starved replica catch up more slowly. On a link of over 0.1 s, the first ten reads are shorter.
