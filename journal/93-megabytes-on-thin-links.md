# Megabytes on thin links

**Problem.** With 32 puts of 1 MB in flight on links of 100 Mbit/s, a load [never finished](94-the-client-on-thin-links.md#still-open),
and cost elections. One such put takes its replica 0.64 s to send to eight peers.

**Method.** As on that page, with each group on three cores of a busy machine. 32 callers on 18 clients put random values, and tried
again after an error. Beside them one client made small puts. Each figure is one run.

**We expected one cause, too many bytes let in, and found three.** Each row adds to the one before. The load is 50 puts, for at most 12 s.

| | done: etcd's API; ours | elections | MB of records fetched |
| --- | --- | --- | --- |
| before | 42; 8 | 2; 2 | 274; 272 |
| a batch waits until the links have taken the last, with socket buffers of 48 KB | 22; 27 | 2; 1 | 288; 227 |
| and a batch that is arriving is not fetched | all, in 7.4 s; 8.2 s | 0; 0 | 4; 2 |
| that, with the kernel's own buffers | 48; 31 | 1; 2 | 11; 39 |

1. **What is on a link cannot be called back**, and arrived after it had been given up. [A window](75-late-is-not-lost.md#large-batches)
   had to guess what the links carry, and lay on every write's way. But the links know. A write of over 16 KB now waits in a queue of its
   own until those to the leader and a majority are clear, and after 3 s is refused, which both clients retry. Small writes pass it by:
   in one queue with the large they waited up to 3.7 s.
2. **Followers fetched what was half-way there.** The core sees only whole messages, and waits 450 ms at most. The shell sees the bytes
   come, so it drops such questions, until the log has stood for 2 s (`server/overdue.go`).
3. **TCP filled the queue that the pulses share.** A small socket buffer cures that, but would cap ordinary batches on a long link.
   `TCP_NOTSENT_LOWAT` caps nothing, but with Reno 6 puts of 100 were done, with three elections. So frames of over 288 KB, which small
   requests never make, get a window that shrinks when the round trip has grown by 40 ms (`peer/huge.go`, on Linux only). With 20 ms and a
   smaller least window the links were half idle.

| 100 MB, for at most 30 s | etcd's API | our client | elections |
| --- | --- | --- | --- |
| 1 MB, before | 4 done | 4 done | 3; 3 |
| after | 12.2 s; 12.7 | 17.2 s; 18.5 | none |
| 1.5 MB, after | 20.3 s, with 11 timeouts | 49 of 67 done | 0; 2 |

The links would allow 7.1 s if all nine were evenly loaded. The slowest small put took 2.0 s beside those of 1 MB, where it had taken up to 19.
Through one replica 34 MB took 25 s, and its link allows 22. With Reno in place of BBR the rates were alike, again with no election.

**The price.** 92 MB in puts of 230 KB took 12.8 to 13.5 s through etcd's API, where they had taken 10.2 to 10.7; through ours 9.5 against 9.7.
We suppose that two of them make a frame that is paced. On loopback, with three replicas, in turns:

| | before | after |
| --- | --- | --- |
| peak of `grid`, thousands of ops/s | 117; 117; 126 | 120; 143; 112 |
| p99 at 15,000 ops/s, ms | 24; 19; 30 | 17; 20; 21 |
| loading 400 MB, s | 4.3; 3.9 | 4.8; 3.5 |

**Still open.** Our client sends a third more than it needs, probably as copies of puts that are only waiting their turn, and at 1.5 MB that
still swamps the links. Batches that a replica under repair passes on do not wait for the links of the one that takes them. Fast links
with long round trips were not measured.
