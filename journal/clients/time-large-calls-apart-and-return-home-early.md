# The client times large calls separately, and returns to its first replica as soon as a probe succeeds

2027-01-05

**Problem.** On substation links our own client did worse than a stock client. Its bulk loads never finished, and under
1% loss it had slow spells of several seconds.

**How we knew.** From [the runs on slow links](../protocol/resend-only-when-a-stream-has-stopped.md#still-open). We
reproduced both with nine replicas and the load, each in a network namespace, on four cores of a busy machine. Loading
50 MB was not done in 40 s. And with 18 clients on nine replicas, one replica sent 87 Mbit/s while three sent 5.

**Options.** For bulk loads: (1) judge a large call by how long such calls have lately taken, with which 50 MB took
about 5 s; (2) add a window on a client's bytes in flight. For the uneven spread: (a) have replicas report their load,
and move to the idlest, which changes the API, and a fleet would all choose the same replica; (b) go back sooner, but
the client went back to any replica that accepted a connection, so it would have met a slow replica every second; (c) go
back as soon as a probe is answered promptly.

**Choice.** (1) and (c). The others were not built.

**Wrong guesses.** We meant to add the window as well. But one connection alone loaded 20 MB in 12.9 s, against 13.6
through etcd's API, which is all that one replica can send to eight.

## The network

A small program carried the packets, of up to 9,000 bytes: 100 Mbit/s each way for each replica, 5 ms of delay, and loss
if asked. It also printed what each replica sent.

## Large calls

A write of 230 KB crosses every replica's link, so with 32 in flight each takes most of a second. The client [copied a
call](hedge-one-late-call.md) that was 25 ms late, to as many as five more replicas, and each copy crossed every link
too. The hedging delay grew only with answers, which the copies held up.

Now a connection that carries a call of over 16 KB is given three times as long as such calls have lately taken. Until
such a call has been timed, that is 1.5 s. On a fast link it soon falls to the usual delay.

| loading 50 MB in requests of 230 KB, over 18 connections | seconds |
| --- | --- |
| before | not done in 25; not done in 40 |
| after | 5.1; 4.9; 5.0 |
| etcd's API | 5.2 |

The price is that a client's first large call waits 1.5 s for a replica that is paused, and so do the small calls beside
it.

## Clients gathered on a few replicas

Under loss a connection stalls now and then, for a retransmission. The client rightly leaves, for a replica chosen at
random, and it came back only 15 to 45 s after its last move.

The probe is a read that no caller waits for. The first probe goes within a second, and the pause between probes doubles
up to 30 s, until the client has stayed for 15.

`grid` at 10,000 ops/s with 1% loss, in runs of 90 or 120 s, before and after in turns. Larger values stand in for a
higher rate. Nothing failed.

| values | the most that a replica sent in 5 s, Mbit/s: before | after | p99 in ms: before | after |
| --- | --- | --- | --- | --- |
| 1,250 B | 87; 60 | 43; 52 | 176; 283 | 219; 174 |
| 1,600 B | 72; 63 | 47 | 201; 219 | 217 |
| 2,400 B | 82; 86 | 63; 63 | 500; 590 | 250; 463 |

So the clients stay spread. The waits show a gain only in the last row, and the machine's noise is about as large. No
run here had a spell as bad as those on nine machines, and **the ten minutes there have not been repeated**. A run
through etcd's API needed more than the four cores, and nearly all of it failed, so there is no comparison with a stock
client.

## Still open

With 32 requests of 1 MB in flight, neither our client nor etcd's API loaded 50 MB in 40 s. Those requests are about
what the links carry in the 3 s for which a replica keeps a request.

**Since then.** That has [been fixed in the replicas](large-writes-wait-for-the-links.md).
