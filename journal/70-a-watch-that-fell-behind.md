# A watch that fell behind

**The problem.** In [an hour of faults](../docs/HEALING.md), a stock watch of a few keys lagged by 1.5 million revisions and
ended with the compaction error, four times.

**The cause.** We guessed that pages of 512 KiB were too small. They never got that large. The broker read history unfiltered, one
page for each round trip, and the state machine [stops a page at 256 events](13-history.md) to spare the writes behind it. So
any watch, even of a key that never changed, moved 256 revisions for each read. `grid` writes that many in 15 ms. On loopback a
watch barely gained, and with slower reads it lost. Watches at different revisions also took turns, each with a scan of its own.

**What history costs** (`BenchmarkMachine`, 8 million records): passing over a row 0.11 µs, and making an event 6 to 9 µs, since
its value is found by walking back from the key. We had saved scans, which are cheap, by making every event, which is not.

**Now.**
- One goroutine reads for all who are behind. A request names the keys of all the watchers that it can serve.
- A sweep goes up through history and collects watchers on its way. It takes turns with the oldest and the newest. Oldest-first
  alone would never finish while more kept coming, and a sweep alone would keep a watch that lacks one revision waiting.
- A read's effort follows the time that the last took: 2 ms of work for each 5. So history has about half of the machine on any
  link. We rejected, by reasoning only, several reads in flight: with a filter nobody knows where the next page begins, and the
  limit is the machine's time anyway.
- Reads still go through the backend, so every event is confirmed by a majority.

Five replicas and `grid` at 50,000 ops/s (16,000 changes a second), on six cores of a busy machine. Stock watches with `prev_kv`
start up to 300,000 revisions back. Seconds until they have caught up:

| | before | after |
| --- | --- | --- |
| a prefix that does not change | 12.6 | 0.1, 0.3 |
| 2,000 keys, each from its own revision | none had after 25 | 2.0, 1.7 |
| all keys | 10.9 | 5.8, 11.6 |

With reads of 40 ms, as on links of 10 ms, the tests count rounds for 100,000 revisions: 2 for one key, 40 for 2,000 watches, and
51 for all keys. At 256 a page it takes 391, and the group writes as many in 147.

**Still slow.** A watch of all keys gets 40,000 to 70,000 events a second: two to four times the writes, not many times. While it
caught up, requests to its replica had a p99 of 29 ms. To do better, history would have to store each value twice.
