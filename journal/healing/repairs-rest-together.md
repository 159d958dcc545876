# Repairs rest together, to tell a busy machine's delays from their own queue

2027-01-08

**Problem.** A repair backs off when a round trip is 8 ms longer than the shortest, so that clients do not wait behind it. A busy cheap machine adds more than that by itself: on nine virtual ones, a round trip took 30 ms on a path of 10.
There a refill stayed at its least window, and took about ten times its floor.

**How we knew.** It had happened to [a wiped majority](refill-from-memory-in-the-links-spare-time.md#a-wiped-majority), and was mended only for resets. Then one of three real replicas was wiped, on links of 100 Mbit/s with jitter. It fetched 1 MB/s, where 11 were spare.

**Options.** A model tried each: five sources feed four replicas, and clients take two thirds of each source's link. A cell has the share of the spare rate that was used, and the median queue in ms.

| the window shrinks when the delay passes | calm | jitter of 10 ms | a steady 20 ms | calm, and clients take 90% |
| --- | --- | --- | --- | --- |
| 8 ms, as before | 93%, 6 | 17%, 1 | 12%, 1 | 95%, 9 |
| 40 ms, as in a reset | 100%, **35** | 99%, 23 | 97%, 15 | 99%, **39** |
| 8 ms, for 100 ms on end | 94%, 10 | **17%**, 1 | **12%**, 1 | 98%, 12 |
| 8 ms over the least of the last half second | 96%, 10 | 67%, 3 | 87%, 5 | 99%, 20 |
| 8 ms over what was seen at the least window | 99%, 16 | 85%, 6 | **13%**, 1 | 100%, **36** |
| twice what remains while all rest | 91%, 6 | 94%, 14 | 94%, 14 | 99%, **31** |
| one and a half times that, within 8 and 40 ms | 91%, 6 | 81%, 5 | 90%, 8 | 94%, 9 |

**Choice.** The last, since it changes nothing where the old rule worked. A connection that measures alone takes the others' queue for the machine's, and each then outbids the rest.
So all fall to their least window for the last 0.3 s of every ten, by the wall clock. That needs no message. In the model, sources whose clocks differed by seconds kept a queue of about 26 ms at a lone receiver, and the limit never passes 40.

**Wrong guesses.** That jitter has dips in which a window can grow: the kernel's smoothed round trip hides them. And that the window could be kept through a rest. It then went out in one burst, and tripled the queue.

## Real replicas

Three replicas with 150 MB served `grid` at 2,000 ops/s on four cores, with the caps of `bench/measure`, and one was wiped. The host stole about 40% of the time, so the machine had long delays of its own.
A trial build of the wire added more. For the old rule, the same program ignored what its rests showed. Semicolons separate runs, and no request failed in any.

| added to a round trip | MB fetched in about 38 s: old rule | new | p99 in ms: old rule | new |
| --- | --- | --- | --- | --- |
| nothing | 40 | 176, which was all | 426 | 422 |
| stalls of 10 ms on average | 33 | 105 | 414 | 471 |
| those, and a steady 10 ms | 33; 11 | 110; 99 | 393; 459 | 418; 500 |

That is three times the rate or more, but still under half of the link's. The cores were over 90% busy, and a refill is slow until its first rest, for up to 10 s. A machine whose own delays pass 40 ms still refills at the least window.
