# Charge each connection for its memory, and close the connection that holds most

2027-01-04

**Problem.** Each limit on the client port was set by itself, and their product was terabytes.

**How we knew.** `test/security` has 27 attacks. In two seconds each, about half of them took the replica past its bound
on memory, or stopped it serving. It reached 1.6 GB by half-sent requests, 2.6 by unread watches, 4.0 by half-sent JSON,
3.2 by long headers on the HTTP port, and 7.2 after messages of two-byte parts, each of which decodes to a hundred
bytes. Several attacks by unread replies were too slow for that.

**Options.** We built only the last. (1) A quota for each connection. A quota that allows one 1.5 MiB request allows
30 GB to 20,000 connections. (2) Watch the heap, and shed load when it is large. That covers everything but blames
nobody, and a repair would evict clients. (3) Count gRPC's buffer pool. Small frames bypass the pool, and it does not
know whose a buffer is. (4) Charge each connection for what it holds, and when the sum is too much, close the connection
that holds most.

**Choice.** The fourth. Most attacks then peaked between 0.7 and 1.2 GB, for under 2% of a replica's CPU. One miss
remains: a flood of reads can still keep a starved replica from writing.

**Wrong guesses.** Not recorded as guesses. Correct accounts turned out not to be enough, in the four ways listed below,
and several fixes for the starved replica failed.

All figures are of one replica, on six cores of a busy machine, unless they say otherwise.

**Since then.** The charges stand, but the meter that guessed them is gone: the port [counts its own buffers](../speed/one-loop-for-clients.md).
Among clients that are alike, [the newcomer is refused](../clients/a-full-port-refuses-the-newcomer.md).

## The meter

gRPC does not report a half-received message, or a reply that is still queued after its handler has returned. So a
*meter* beneath gRPC follows the nine-byte headers of HTTP/2's frames. It needs a stream's number, which it takes by
reflection. A wrapped connection can keep gRPC's shared read buffers after all, if it has `ReadOnReady`.

What idle connections cost, in KiB of heap and stacks, from 8,000 of each:

| a connection with | plain | TLS |
| --- | --- | --- |
| nothing | 18 | 36 |
| a stream of renewals | 41 | 59 |
| a watch | 42 | 58 |

Long-lived and short-lived memory have a limit each, so that room for 20,000 controllers is not also room for a gigabyte
of half-sent requests.

## What the attacks showed after the accounts were right

1. *Bounded memory does not mean service.* With the room for replies full, or the queue of requests, an honest client
   was refused for a whole minute. Now every shortage falls on the principal, a name or a host, that holds most.
2. *The garbage collector's pace is for the heap as it was.* At 20 MB the heap may grow ninefold, and a burst made that
   2 GB until the next adjustment. The collector now has a limit as well.
3. *Closing a connection does not free its memory at once.* An attacker refilled the room faster than goroutines ended:
   1.1 GB resident with 270 MB live. A principal that loses connections is now not read from for 5 ms a MiB. The same
   attack peaks at 0.5 GB.
4. *One small request can be enough.* Deleting 600 MiB took a replica from 0.8 to 4.5 GB, and would on all nine at once,
   because the request kept every buffer that its changes outgrew. With the buffer sized beforehand, it peaks at 1.3 GB.

## Result

The attacks ran with the default limits, for 4 s each, on 340 MiB of state. The worst are idle streams, at 1.7 GB, which
cannot be told from 25,000 controllers, and a range of 1.5 million tiny keys, at 1.5 GB. The honest client's slowest
write was 2.3 s. 19,000 honest controllers on one replica take 0.85 GB. With 5,000 watches of one 1 MiB value, and 64
large writes at once, that comes to 2.0 GB, and no connection is closed.

    go test -v ./test/security -run 'Memory|Crowd' -full -attack 4s

The meter and the accounts are 1.8% of a replica's CPU through etcd's API, and 1.2% through our own, in a profile of
`grid` at 15,000 ops/s. Three runs each, before and after, gave 132–140 against 133–139 µs an operation, and 94–104
against 99–111.

## Later: the exact bound, on a busy machine

Held to the exact bound, the test failed two runs in ten on a busy machine, by 28 and 63 MiB. The collector's limit
followed the heap up whatever the size of the state, and one tick's reads could make 64 MiB of replies. The limit now
respects the bound, and reads get 24 MiB. At a load average of 70 to 85, failures went from two runs of three to one of
twelve. That failure was a flood of large writes, which can still pass the bound when the replica is starved of
processor time.

With four busy loops for each core, floods of idle streams reached 934 MiB against a bound of 641. The accounts were
right, but two things bypassed them. When a connection was closed for what it had just sent, that read was still handed
to gRPC, and one read holds hundreds of calls. And a principal's pause was checked before a read, so every connection
that was already waiting in a read went ahead. With both fixed the same floods peak at 310 to 370 MiB, and large writes
at 520 of 780.

The default `connection_memory` is still beyond the bound: with it, idle streams peak at 1.4 GB, where they took 1.55. A
limit that fits the bound would disconnect honest controllers once a few thousand are on one replica, and we think that
worse.

## Still open: a starved replica can be kept from writing

With the replica, the attacker and eight busy loops on two cores, the attack "unread streams of our own" kept the honest
write waiting for more than its 15 s, in three runs of three. The flood's first 16,000 reads are let in before admission
has seen a queue. Each read has a 1 MiB chunk checked even if it is then refused. Entries wait behind the reads in the
state machine's mailbox, and one mailbox took 10 s. Worse, the consensus node gave the state machine each waiting read
again every 0.4 s, in case it had been dropped. It now does that only after a load. That was no cure, and nor were these
changes, which we did not keep:

| also | runs that passed |
| --- | --- |
| nothing | 0 of 3 |
| one stream of a connection submits at a time | 0 of 3 |
| the state machine puts reads beyond 32 KiB behind the entries | 0 of 4 |
| the consensus node gives the state machine 64 KiB of reads at a time | 2 of 6 |
| that, and one stream at a time | 1 of 4 |
| the same with 4 KiB, whose cost to honest reads we did not measure | 3 of 4 |

At worst a hundred reads took the state machine 2.7 s, since it shares its little processor time with thousands of
goroutines that serve the attacker.

**The failure is now rarer, but not fixed.** A trace showed where the write waits. It is admitted and ordered promptly,
and then its entry lies in the state machine's mailbox: three batches of 2,048 reads took 6 s, and the next four 8.6.
Putting entries first had failed because one batch alone took most of the 3 s for which a write is kept. So reads now go
in batches of 128, and after 25 ms of reads the rest are put behind the other messages (`server/reading.go`).

| | runs that passed | the slowest write in those, s |
| --- | --- | --- |
| before | 1 of 3 | 13 |
| batches of 128, and entries first | 11 of 12 | 2.9 to 12 |
| batches of 64; not kept | 9 of 12 | 3.0 to 14 |

Honest reads lose nothing that we can see. On three replicas, in turns, their peak was 165, 128 and 146 thousand a
second before, and 188, 179 and 135 after. The peak of `grid` was 160, 167 and 130, and then 151, 150 and 135.

What is left looks like Go's scheduler. With 5,000 to 8,000 goroutines serving the attacker, one batch of 128 still took
up to 2.8 s, and the consensus goroutine went up to 1 s between turns. The next things to try are to stop reading a
principal's streams while its calls are being refused, and to refuse a rationed read before its chunk is checked.
