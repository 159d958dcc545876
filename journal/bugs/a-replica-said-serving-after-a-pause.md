# A replica said `serving` after a long pause

2027-01-06

**How it showed.** In the check of the promises, a replica that had been paused for 20 s said `serving` for 1.1 s,
though it was 7,000 entries behind. Its answers were right.

**Cause.** The node counts ticks, so it does not see a pause. The second of grace for a lag began only when the lag was
noticed.

**Fix.** A view that is over a second old does not count as serving. Nor do those of the first 250 ms after such a gap,
and a lag that is found within 5 s gets no grace. An independent tester of the first fix showed the need for that.

**Test.** `TestReplicaThatWakesFromAPauseDoesNotSayServing`. On a busy machine a replica still needed up to 0.8 s to hear of its lag, in 2 pauses of 5,
which has [its own page](old-heartbeats-passed-for-news-after-a-pause.md).

**Cost.** After a stall of over a second, a replica says `catching-up` for at least 250 ms. It serves requests as
before.
