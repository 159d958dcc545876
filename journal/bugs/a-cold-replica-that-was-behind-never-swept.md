# A cold replica that was behind with its log never swept

2027-01-10

**How it showed.** In a measurement of a power cut on nine separate machines, one replica was still catching up a minute later. Its disk made all of its 3,000 reads a second, but gave only 14 MiB/s.

**Cause.** By reading, there were two. The state machine took in swept chunks only at its ticks, of which it has few while it is behind, and the sweep stops once 16 MB wait.
And the sweep made one short read at a time, so it got one for each stop of a disk whose operations the replay had used up.

**Fix.** The state machine takes them in before any mail, if it has not done so for 200 ms. A step of the sweep grows with the time that the last one lost.
See [the design](../storage/a-cold-key-holds-up-only-its-own-request.md). In the next measurement there every disk gave 28 MiB/s or more.

**Test.** `TestSweepGoesOnWithoutTicks` in `internal/replica`, and `TestReaderThatWaitsForACoreAsksForMoreAtOnce` in `internal/storage/checkpoint`.
