# A blackout on slow disks took 84 seconds

2027-01-06

**How it showed.** In a test on nine machines, all lost power with 2 GB, and started with cold caches on disks of 40 MiB/s. There was no write for 84 s,
against the promised 30.

**Cause.** A replica serves only from a whole state, and each read all of it from its own disk. That alone takes 48 s. The scrubber, which hurries after a
start, took part of the disk meanwhile.

**Fix.** The nine disks hold nearly the same chunks, so they share the reading (`checkpoint/loan.go`). A load that finds itself waiting for its disk, with over 10 s
to go, reads its own ninth of the chunks first, and asks each peer for that peer's ninth. Its disk then goes on with whatever has not come.

| what could go wrong | the rule |
| --- | --- |
| A peer lies, or a message is damaged. | A chunk is taken only if it has the hash that this replica's own tree names. |
| A peer is dead, silent or wiped, or has another checkpoint. | The load waits for nobody. What does not come is read from the disk. |
| The links are slow. | A peer is not asked again while its reply is late, nor at all once that has taken 5 s. Borrowing ends after 3 s in which the disk gave over eight times as much. |
| The processor is slow, and not the disk. | Nothing is borrowed unless the loader is idle for seven eighths of the time. |
| This disk's copy of a borrowed chunk has rotted. | A load that meets any damage reads every chunk from its disk, as before. Otherwise the scrubber hurries through every file 30 s later. |
| Replies come faster than they are used. | At most 64 MiB wait, and one more chunk. |

Nothing that is borrowed is written, and nothing changes in what a replica holds, promises or votes for.

At full size, with 7.9 million keys, cold caches and disks capped at 40 MiB/s and 3,000 reads a second, all nine answered after **21.6 s**. That is one run on one machine, over
loopback, after 40 s at 50,000 operations a second, with no load during the start.

The following are single runs of nine processes on four cores of one busy machine. The state and the disks' rates were divided by 3, after the mix `grid`, or by 6, after the
mix `writes`. Times are seconds until the first write.

| | 667 MB, 13 MiB/s | 333 MB, 6.7 MiB/s |
| --- | --- | --- |
| before | 86 | 117 |
| after | 21 † | 29 |
| no peer lends | 76 † | |
| links of 33 Mbit/s | 62 † | |
| links of 10 Mbit/s | | 93 |
| links of 3.3 Mbit/s | | 109 |

† Before the rule for slow links. Without that rule, links of 3.3 Mbit/s filled with replies, and two replicas were still cut off 80 s after the load.

On disks of 6 MiB/s the torture `power-cut` held every promise with 196 MiB. With 100 MiB preloaded, `rot-everywhere` lost nothing but missed the 30 s: its slowest recovery took
44 s, against 52 before.

Serving before the state is loaded would need no links. We did not build it: every range, comparison and lease would have to tell an unread chunk from an empty one.

**Test.** `TestNineSlowDisksLoadInTimeAfterABlackout`, and the others in `loan_test.go`. The simulator lends no clock, so it never borrows. What is left is
`TestKnownBugAStartReadsTheWholeStateBeforeItServes`: with slow links too, or with damaged disks, the 30 s are still missed.

**Cost.** A replica with a slow disk receives up to its whole state at a start, and its peers read their shares for it. On links of 3.3 Mbit/s the attempt cut the replicas
off from each other for about 7 s while they loaded. An independent tester of this fix found that one replica on a link of 2 Mbit/s stayed cut off for the rest of a run of 89 s,
where it had served after 52. That had [another cause](relayed-votes-kept-a-thin-link-full.md), which is mended.
Rot under a borrowed chunk is found up to 30 s and one pass of the disk after the load, and no longer during it.
No format changes: a request that names no root is a borrower's.

**Since then.** The loan is deleted. A replica [serves before it has read its state](../storage/start-cold-from-a-map.md), which needs no links.
