# One number covers every way in which a watcher can fall behind

2027-01-04

**Problem.** A watcher can lack events for four reasons: it starts in the past, it reads slowly, its replica skipped
entries in a repair, or its replica is in a repair now and applies nothing. Each reason that is handled separately is
another place to lose events.

**How we knew.** Other etcd-compatible servers have lost events, or stalled on gaps, in these cases.

**Options.** These were rejected by reasoning only.

- *Catch up first, then join the live feed.* At a thousand entries a second the feed has moved on by the time each read
  returns, so joining is a race. We join first and fill in behind.
- *Each watcher reads history for its own keys.* History is in revision order, so 5,000 watches that resume together
  would scan it 5,000 times, on the goroutine that applies writes. We read unfiltered pages instead, one at a time, and
  cached them for 5 s. In a test, 1,000 resuming watches caused one read.
- *A limit in bytes for each stream.* Events are shared, and each keeps its whole entry alive, so such a limit counts
  the wrong thing. Instead, after every 16 MiB of feed, streams that were not drained since the last time lose their
  queues.

**Choice.** Each watcher has one number, `live`. Revisions from `live` on come from the feed into the watcher's queue,
and earlier revisions come from history. All four cases drop the queue and raise `live`. History is read by the
goroutine that writes to the client, so a client that does not read causes no reads of history either.

**Wrong guesses.** Unfiltered pages were a mistake, and [were replaced](read-history-once-for-all-lagging-watchers.md):
a lone watcher pays by decoding other watchers' events. Also, all responses that were taken from a stream together first
shared one header. The randomized test showed "created" carrying a later index than the watch's start. clientv3 resumes
from that index, so a connection lost just then would have skipped events. Such responses now get their index when they
are made.

## Cost

In `BenchmarkPublish`, decoding an entry of 30 changes, matching it against 5,000 watches (half of them ranges) and
making the responses took 24 to 36 µs on a busy machine. At 30,000 changes a second that is under 4% of a core, before
gRPC. With no watches nothing is decoded.

## Corruption

An event may wait in a queue long after its seal was checked, so each event has a checksum that is checked as it leaves.
A read barrier that returns less than the watch broker's own epoch or index ends all streams and corrects the broker. A
watcher's own numbers were not guarded, so a flip there could skip or repeat events for that one watch.

**Since then.** A watcher's own numbers were indeed corrupted in a test, and [have checksums
now](../process/checksum-a-watchers-position.md).
