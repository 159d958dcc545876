# Watches: one number for every way to fall behind

**The problem.** A watcher can lack events for four reasons: it starts in the past, it reads slowly, its replica
skipped entries in a repair, or its replica is in a repair now and applies nothing. Other etcd-compatible servers have
lost events or stalled on gaps here, and each reason handled apart is a new place for that.

**The choice.** Each watcher has a number, `live`. Revisions from `live` on come from the feed into its queue; those
before it come from history. All four cases drop the queue and raise `live`. History is read by the goroutine that
writes to the client, so a client that does not read causes no reads either.

**Rejected, by reasoning only.**
- *Catch up first, then join the feed.* At a thousand entries a second the feed has moved on by the time each read
  returns, so joining is a race. We join first and fill in behind.
- *Each watcher reads history for its own keys.* History is in revision order, so 5,000 watches that resume together
  would scan it 5,000 times, on the goroutine that applies writes. We read unfiltered pages, one at a time, and cache
  them for 5 s. In a test, 1,000 resuming watches cause one read. A lone watcher pays by decoding others' events.
  That was a mistake, and [was replaced](70-a-watch-that-fell-behind.md).
- *A limit in bytes for each stream.* Events are shared, and each keeps its whole entry alive, so that counts the
  wrong thing. Instead, every 16 MiB of feed, streams that were not drained since the last time lose their queues.

**Cost.** `BenchmarkPublish`: decoding an entry of 30 changes, matching it against 5,000 watches (half of them ranges)
and making the responses took 24 to 36 µs on a busy machine. At 30,000 changes a second that is under 4% of a core,
before gRPC. With no watches nothing is decoded.

**A mistake.** All responses taken from a stream together first shared one header. The randomized test showed
"created" carrying a later index than the watch's start. clientv3 resumes from that index, so a connection lost just
then would have skipped events. Notices are now stamped when they are made.

**Damage.** An event may wait in a queue long after its seal was checked, so each has a checksum that is checked as it
leaves. A barrier that returns less than the broker's own epoch or index ends all streams and corrects the broker. A
watcher's own numbers are not guarded: a flip there can skip or repeat events for that one watch.

**Since then.** A watcher's own numbers did rot, and [have checksums now](68-what-a-stranger-found.md).
