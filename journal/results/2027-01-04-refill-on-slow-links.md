# A refill on substation links

2027-01-04. This page records the runs as they were written up then. The code has changed since, and
[PERFORMANCE.md](2027-01-07-speed-in-summary.md) has the latest measurements.

[The method](2027-01-07-speed-in-summary.md#method) applies unless a run says otherwise. Waits are in milliseconds.

Nine 4-core virtual machines at `aec6562`, with 10 ms round trips and 100 Mbit/s for each replica, and `grid` at
50,000 ops/s through our own client. One follower's data and mark were deleted. One run.

| | | target |
| --- | --- | --- |
| ready, through its peers | within 2 s, and in all 409 samples after | 30 s |
| whole | 403 s: about 320 to fetch 2.5 GB, and the rest to replay the log since | |
| that, as a share of the 60 Mbit/s that the load leaves spare | 83% | 70% |
| the clients' p99 before, and meanwhile | 101; 91, and none failed | not starved |
| its most memory and disk, GB | 3.6; 6.7 | 3.5, **just missed**; 7 |

Clients that stay on that replica, as stock ones do, wait behind the refill: in an earlier run the p99 was then 150 ms,
and the share 69%. At first it never healed; [the journal](../healing/one-log-fetch-at-a-time-in-a-refill.md) says why.
