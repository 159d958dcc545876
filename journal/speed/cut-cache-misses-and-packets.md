# Make a call cheaper by fewer cache misses and packets, not fewer instructions

2027-01-04

**Problem.** At the peak through etcd's API, gRPC was 46% of a replica's CPU, and the load generator a quarter of the
machine.

**How we knew.** From a profile, which is flat. Its largest entry in Go is the allocator, at a tenth. The rest is first
touches of memory that has gone cold while a call waited.

**Options.** In µs of CPU an operation: huge pages under the heap took `grid` from 109 and 105 to 99 and 98. Holding
back the answer to a ping took the replicas from 143–160 to 136–143 under stock clients. Profile-guided optimisation
gained under 3%. Six processors for each replica, in place of three, cost 118–119 against 98–105 at the peak. A lighter
framing and a hand-written codec were not built.

**Choice.** Huge pages, the delayed answer to pings, and 1,024 stream workers in place of 4,096.

**Wrong guesses.** We expected 5% or more from profile-guided optimisation. We nearly believed a single run that
favoured six processors. We thought that 4,096 requests in flight find the peak, and that the tail would be shorter
without the garbage collector. Each is told below.

All figures are for nine replicas on one 32-core machine, in µs of CPU an operation. "Busy" means that the machine had
other work, which moves these figures by about 3% and makes throughput meaningless.

## Kept

**Huge pages under Go's heap.** The store had them, but the heap did not. Go leaves that to the system, whose usual
setting is to wait to be asked. A call makes about 5 KB of garbage, spread over 160 MiB, and on a virtual machine a miss
in the TLB walks two page tables. `internal/heap` advises the kernel on one large slice and frees the slice, and the
advice stays. Busy, two runs each, of which the second had eight replicas:

| | without | with |
| --- | --- | --- |
| `reads`, replicas | 81; 80 | 73; 68 |
| `grid`, replicas | 109; 105 | 99; 98 |
| `grid`, generator | 38; 38 | 31; 34 |

**Not answering a ping at once.** etcd's Go client pings after each reply, to size its window, unless its last ping is
still unanswered. For a controller with one call at a time, that is four packets a call in place of two. We hold that
one answer back until a reply is large or a second has passed. With 1,000 `clientv3` clients, half puts and half gets,
busy:

| | answered at once | held back |
| --- | --- | --- |
| replicas | 160; 143; 149 | 142; 143; 136 |
| the clients | 103; 97; 98 | 86; 89; 84 |

Our own generator has fixed windows and never pings, so this gain is in none of our tables. We nearly missed it for that
reason: a generator that is made cheap also hides what real clients cost.

**1,024 stream workers, not 4,096.** The garbage collector scans each idle worker and halves its stack, which the next
call grows again. But with no workers, growing a new stack took 7.6% of a replica, since it means decoding the tables of
gRPC's largest function. 1,024 cover a replica's share of 1,000 connections and 5,000 watches. We measured the two ends,
and not this middle.

## Not kept

**Profile-guided optimisation** (`5baeae8`, removed in `2d2915a`). Quiet machine, three runs:

| | plain | with a profile |
| --- | --- | --- |
| `reads` at the peak | 95; 89; 88 | 90; 88; 90 |
| `grid` at the peak | 113; 110; 105 | 109; 106; 102 |
| `grid` at 50,000 ops/s | 283; 285; 289 | 285; 289; 289 |

Inlining does nothing for a cache miss. Under 3% is not worth a file that goes stale, and a second copy of every
dependency in the build cache.

**More processors for each replica.** Go has no priorities, so the consensus goroutine waits behind gRPC's goroutines.
With more processors the kernel would decide. That helps less than it costs. Quiet, 100 MB, three runs:

| processors | p99 ms at 50,000 ops/s | `grid` peak, thousands of ops/s | µs at that peak |
| --- | --- | --- | --- |
| **3** | 17; 16; 15 | 185; 200; 196 | 105; 98; 100 |
| 4 | 16; 14; 15 | 186; 191; 199 | 113; 110; 105 |
| 6 | 15; 14; 14 | 182; 186; 187 | 119; 118; 119 |

An earlier single run had 70 ms with three processors and 26 with six. The host had disturbed the first figure.

**A lighter framing for our own client.** Not built. That client sends many calls in a message. So at its peak, reading
gRPC's frames was 3.6% of a replica and writing them less than 2.3%, against 57% for applying entries and reading the
store. No framing could give back more than that, and a second transport would need its own TLS, limits and flow
control.

**A hand-written codec for etcd's messages.** Not built. Protobuf's reflection is 7% of a replica on `reads`, and part
of that is the first touch of the message, which any decoder pays.

**Forbidding stacks to shrink** saved up to a tenth in single runs. But then one deeply nested request would leave a
large stack on a worker for good.

## Two wrong guesses about measuring

- **"4,096 requests in flight find the peak."** At 2 GB, 12,288 took `grid` from 118,000 to 177,000 ops/s and `reads`
  from 184,000 to 196,000, in single short runs. Nor was one number right for etcd, whose `grid` did 29,900 with 1,024
  and 24,100 with 4,096, and whose `reads` did 58,500 with 1,024 and 70,300 with 16,384. Each side now gets the best
  that we found.
- **"Without the collector the tail would be shorter."** With `GOGC=off` an operation cost a fifth more, and p99 was
  46 ms. Fresh memory costs more than collected memory on these machines.
