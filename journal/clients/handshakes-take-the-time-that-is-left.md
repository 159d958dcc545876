# Handshakes take the time that is left, and a wave finishes what it begins

2027-01-09

**Problem.** Handshakes had a third of Go's processors, and at least one, whatever else there was to do. On one core they took about half from the clients that were connected.
A handshake that had begun went first only among those of its own address, and one whose client had given up was still computed.

**How we knew.** By reading, since the benchmark's controllers share one address. A small program then made waves in which each connection has an address of its own, beside a load of `grid`.

**Options.** (1) Threads of low priority. A goroutine cannot visit one, and a thread that is kept from its core holds up the collector. It was not built. (2) Wait for a byte in a pipe, which Go
delivers when a processor has nothing else to run. (3) Yield the core in the kernel. (4) Both. (5) Yield, and sleep while more goroutines can run than there are cores.

**Choice.** The fourth, with a turn for each core, and also before each accept. After a wait, handshakes run for 0.5 ms or a sixth of that wait, so they never starve.
One that has begun goes before other addresses, for eight steps at most. One that has waited for over 0.1 s first asks the kernel whether its client is still there.

**Wrong guesses.** That the pipe would do alone. On a small machine Go is given four processors, so one is always idle, and the first version made the median wait two or three times *longer*.
That the slowest calls in a wave wait behind handshakes. Their p99 is about 50 ms with or without priority, and 10 ms with no wave. Its cause was not found.

All figures are of one replica, on **a very busy machine**. Semicolons separate runs, which were made in turns.

## The options

One core, 5,000 ops/s, and a wave of 4,000. Each is one run. With no wave the median wait is 2.6 ms.

| | median wait, ms | the wave's end, s |
| --- | --- | --- |
| as it was | 6.4 | 5.9 |
| the pipe | 11.3 | 6.5 |
| yielding | 26.9, with a late generator | 7.7 |
| both | 2.1 | 6.7 |
| counting goroutines | 2.5 | 15.0 |

## What each part gains

| | before | after |
| --- | --- | --- |
| **Priority.** One core that is nearly full with 22,000 ops/s, and a wave of 3,000: calls that failed, of 110,000 | 40,471; 37,262 | 12,013; 0 |
| the wave's end, s | 10.5; 7.0 | 8.0; 6.8 |
| One core with 5,000 ops/s, and a wave of 4,000: the median wait, ms | 43 (a late generator); 3.1; 3.8 | 2.0; 1.8; 2.9 |
| the wave's end, s | 5.8; 3.9; 4.3 | 4.6; 4.7; 5.7 |
| Two cores with 8,000 ops/s, and a wave of 7,000: the wave's end, s | 7.0; 6.1; 7.2 | 7.0; 7.6; 8.1 |
| **Order, and clients that left.** One core, and 8,000 that give up after 3 s and try again: the wave's end, s | 15.1 | 9.5 |
| the replica's CPU, s | 14.0 | 7.3 |

So priority has a price. Where the cores have room for both, a wave takes 10% to 20% more CPU, and up to a third longer. We pay that, since it is the full core that turns a wave into a collapse.
The cores were shared with other work, so how near a wave comes to the limit of two cores is not known.
