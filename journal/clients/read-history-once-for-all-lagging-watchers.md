# One goroutine reads filtered history for all watchers that are behind

2027-01-04

**Problem.** The watch broker read history unfiltered, one page for each round trip, and the state machine [stops a page
at 256 events](../storage/history-is-an-undo-log.md) to spare the writes behind it. So any watch, even of a key that
never changed, moved 256 revisions for each read. `grid` writes that many in 15 ms. On loopback a watch barely gained,
and with slower reads it lost ground. Watches at different revisions also took turns, each with its own scan.

**How we knew.** In [an hour of faults](../results/2027-01-04-an-hour-of-faults.md), a stock watch of a few keys lagged by 1.5 million
revisions and ended with the compaction error, four times.

**Options.** In `BenchmarkMachine`, with 8 million records, passing over a row of history takes 0.11 µs. Making an event
takes 6 to 9 µs, since its value is found by walking back from the key. (1) Unfiltered pages, as before: a watch of an
unchanging prefix caught up in 12.6 s. (2) One filtered read for all watchers: 0.1 and 0.3 s. (3) Several reads in
flight. We rejected that by reasoning only: with a filter nobody knows where the next page begins, and the limit is the
state machine's time anyway.

**Choice.** The second. One goroutine reads for all watchers that are behind, and a request names the keys of all the
watchers that it can serve. Reads still go through the backend, so every event is confirmed by a majority.

**Wrong guesses.** We guessed that pages of 512 KiB were too small. They never got that large. And the first design had
saved scans, which are cheap, by making every event, which is not.

## Details

- A sweep goes up through history and collects watchers on its way. It takes turns with reads for the oldest and the
  newest watcher. Oldest-first alone would never finish while more watchers kept coming, and a sweep alone would keep a
  watch that lacks one revision waiting.
- A read's effort follows the time that the last read took: 2 ms of work for each 5. So history gets about half of the
  state machine's time on any link.

## Measured

Five replicas and `grid` at 50,000 ops/s (16,000 changes a second), on six cores of a busy machine. Stock watches with
`prev_kv` start up to 300,000 revisions back. Seconds until they have caught up:

| | before | after |
| --- | --- | --- |
| a prefix that does not change | 12.6 | 0.1, 0.3 |
| 2,000 keys, each from its own revision | none had after 25 | 2.0, 1.7 |
| all keys | 10.9 | 5.8, 11.6 |

With reads of 40 ms, as on links of 10 ms, the tests count the rounds for 100,000 revisions: 2 for one key, 40 for 2,000
watches, and 51 for all keys. At 256 revisions a page it takes 391 rounds, and the group writes as many revisions in
147.

## Still slow

A watch of all keys gets 40,000 to 70,000 events a second, which is only two to four times the rate of the writes. While
it caught up, requests to its replica had a p99 of 29 ms. To do better, history would have to store each value twice.
