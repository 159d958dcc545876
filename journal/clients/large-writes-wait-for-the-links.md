# A large write waits until the links have room for it

2027-01-05

**Problem.** With 32 puts of 1 MB in flight on links of 100 Mbit/s, a load never finished, and cost elections. One such
put takes its replica 0.64 s to send to eight peers.

**How we knew.** It was left open by [the work on the
client](time-large-calls-apart-and-return-home-early.md#still-open). We used that page's method, with each group on
three cores of a busy machine. 32 callers on 18 clients put random values, and tried again after an error. Beside them
one client made small puts. Each figure is one run.

**Options.** Each row adds to the row before. The load is 50 puts, for at most 12 s.

| | done: etcd's API; ours | elections | MB of records fetched |
| --- | --- | --- | --- |
| before | 42; 8 | 2; 2 | 274; 272 |
| a batch waits until the links have taken the last, with socket buffers of 48 KB | 22; 27 | 2; 1 | 288; 227 |
| and a batch that is arriving is not fetched | all, in 7.4 s; 8.2 s | 0; 0 | 4; 2 |
| that, with the kernel's own buffers | 48; 31 | 1; 2 | 11; 39 |

**Choice.** The third row, with a window for very large frames in place of the small socket buffers. Loading 100 MB in
puts of 1 MB then took 12.2 to 18.5 s, with no election. Before, 4 puts were done in 30 s.

**Wrong guesses.** We expected one cause, too many bytes let in, and found three.

## Three causes

1. **Bytes on a link cannot be called back**, and a batch arrived after it had been given up. [A window on
   writes](../protocol/resend-only-when-a-stream-has-stopped.md#large-batches) had to guess what the links carry, and
   lay on every write's path. But the transport knows when a link is clear. A write of over 16 KB now waits in a
   separate queue until the links to the leader and to a majority are clear. After 3 s it is refused, which both clients
   retry. Small writes bypass that queue: in one queue with the large writes they waited up to 3.7 s.
2. **Followers fetched batches that were already half received.** The consensus node sees only whole messages, and waits
   450 ms at most. The server around it sees the bytes arrive, so it drops such fetches, until the log has not advanced
   for 2 s (`server/overdue.go`).
3. **TCP filled the network's queue, which heartbeats share.** A small socket buffer fixes that, but would cap ordinary
   batches on a long link. `TCP_NOTSENT_LOWAT` caps nothing, but with Reno only 6 puts of 100 were done, with three
   elections. So frames of over 288 KB, which small requests never make, get a window that shrinks when the round trip
   has grown by 40 ms (`peer/huge.go`, on Linux only). With 20 ms and a smaller minimum window, the links were half
   idle.

## Result

| 100 MB, for at most 30 s | etcd's API | our client | elections |
| --- | --- | --- | --- |
| 1 MB, before | 4 done | 4 done | 3; 3 |
| after | 12.2 s; 12.7 | 17.2 s; 18.5 | none |
| 1.5 MB, after | 20.3 s, with 11 timeouts | 49 of 67 done | 0; 2 |

The links would allow 7.1 s if all nine were evenly loaded. The slowest small put took 2.0 s beside the puts of 1 MB,
where it had taken up to 19. Through one replica 34 MB took 25 s, and its link allows 22. With Reno in place of BBR the
rates were alike, again with no election.

## The price

92 MB in puts of 230 KB took 12.8 to 13.5 s through etcd's API, where they had taken 10.2 to 10.7. Through our client
they took 9.5 against 9.7. We suppose that two such puts make a frame that is paced. On loopback, with three replicas,
before and after in turns:

| | before | after |
| --- | --- | --- |
| peak of `grid`, thousands of ops/s | 117; 117; 126 | 120; 143; 112 |
| p99 at 15,000 ops/s, ms | 24; 19; 30 | 17; 20; 21 |
| loading 400 MB, s | 4.3; 3.9 | 4.8; 3.5 |

## Still open

Our client sends a third more than it needs, probably as copies of puts that are only waiting their turn, and at 1.5 MB
that still swamps the links. Batches that a replica under repair forwards do not wait for the links of the replica that
takes them. Fast links with long round trips were not measured.
