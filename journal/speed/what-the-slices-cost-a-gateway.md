# What the slices cost a gateway, and a window that overlooks a busy process

2027-01-10

**Problem.** The cost of [the slices](../clients/whatever-is-long-crosses-a-gateways-link-in-slices.md) was unmeasured, and one noisy overload had served fewer calls than b4ced4d7.

**How we knew.** All runs had two cores of a busy machine, in turns with b4ced4d7. Nothing was run at full size.
The first table is from the tests' rig: a real link and dock in simulated time, with values of 224 bytes. Its bytes are exact, for both ways, and without TLS and TCP. Its processor time is that of both ends and the state machine, in two runs.

| | b4ced4d7 | with slices |
| --- | --- | --- |
| an idle link, bytes and writes a second | 276 in 11 | 302 in 11 |
| the same with a watch | 487 in 14 | 514 in 14 |
| a call at 50 a second: bytes; µs | 365; 47, 54 | 373; 57, 58 |
| at 2,000 | 352; 28, 32 | 358; 33, 35 |
| at 20,000 | 346; 23, 23 | 349; 25, 27 |
| an event at 20 a second: bytes; writes; µs | 587; 1.05; 68, 69 | 639; 2.00; 88, 85. With short changes passing: 599; 1.26 |
| at 4,000 | 507; 0.05; 24, 23 | 512; 0.13; 25, 27 |
| an event reaches the gateway, beside 8,000 calls a second, on a path that opens every 100 ms | 89 to 97 ms | 93 to 199. With short changes passing: 90 to 95 |
| 16,000 streams have a dispatch that is made as their replica is killed; falls silent | 100 ms; 495 | 135; 525 |

On real processes, with three replicas and one gateway:

| | b4ced4d7 | with slices | and lateness |
| --- | --- | --- | --- |
| `fleet` of 5,000, one run: the gateway's cores; ms until the last had each dispatch | 0.24; 459, 303, 377 | 0.23; 647, 754, 256 | |
| the same: all are back after a power cut | 23 s | 15 s | |
| a closed loop of 2,048 under one name: ops/s | 7,291; 8,896; 9,775 | 10,360; 6,216; 8,219 | 11,266; 8,405; 7,176 |
| the gateway's µs for each | 35, 30, 27 | 29, 38, 31 | 28, 32, 30 |
| 30,000 ops/s offered: served | 1,216; 2,608; 474 | 5,268; 2,288; 414 | 298; 521; 1,078 |
| 2,000 ops/s under one name, and the gateway runs 50 ms in 200: failed | none in three | none in three | none in three |
| it runs 18 ms in 108 | 0, 1.3, 0.1% | **45, 34,** 0% | 0, 2.4, 1.5% |
| it runs 12 ms in 102 | 8.5% | 20% | 13% |

In the overload the generator was itself starved, and over 95% failed in every run, so that row says nothing of the link. The first two rows are within the noise, and the later program has other changes too.

So a small call costs 1 to 2% more bytes, and perhaps a tenth more of the link's processor time. The gap is elsewhere. The window goes by delay, and took any delay for a queue.
A smaller window does not shorten a wait for a processor, so it shrank to 1 KiB, and a name that makes many calls got only that in each round.

**Options.** The failures are those of 8,000 calls a second under one name, in the rig, on a path that opens every 100 ms. b4ced4d7 fails none there, and the slices 59 to 71%.

| option | verdict |
| --- | --- |
| Short changes pass the lane, as short replies do | Chosen: see the first table. |
| Each end times its own timers, and the window overlooks that much delay, up to 250 ms for each | Chosen: see the second. Idle processes note nothing, so a thin link is as it was. It does nothing for a delay on the path. |
| [What two flights meet at the least window is noise](take-the-least-windows-delay-for-noise.patch) | 54% failed. At 2,000 a second it mended stalls of 70 ms, but not of 150. A window can hover above its least. |
| That, and [no shrinking within two rounds of a clear flight](shrink-only-for-a-standing-queue.patch) | None failed at 100 ms, but 13% at 70 and 55% at 150. At 128 kbit/s over 600 ms a neighbour's write failed. |
| A floor of what was delivered in the last 300 ms | Not built. A thin link would then keep a queue of 300 ms, in which permits lapse. |
| The kernel's round trip | Not built. It ends at a tunnel. |

**Choice.** The first two. Neither changes what an idle process does with a long transfer.

**Wrong guesses.** That stalls of 60 to 300 ms would show it. With a third of the time clear, the window grows back.

**What is left.** A path that itself stutters by 70 ms or more can still throttle a name that makes a thousand calls a second, and b4ced4d7 did not: `TestKnownBugAPathThatStuttersThrottlesABusyClient`.
Controllers with names of their own are spared 1 KiB a second each, and none of theirs failed.

**The fleet's targets.** The link's goroutine is 5% of a gateway's processor under `fleet`, and the loop that serves connections 42%, by b4ced4d7's profile. Of the 2 s in which a dispatch should outlast four deaths, a move takes 0.5 s at most.
After a power cut the first write came 10 to 13 s on, and a controller leaves after 5 s without a renewal. So all shake hands again, whatever the link does.

**A far gateway.** The testers' twelve scripts for thin and far links were run afterwards, and eleven passed. The twelfth pauses a replica that is 600 ms away, and allows writes to stall for 2.7 s.
They stalled for 2.6 to 2.8 s, and three runs of five failed. In turns with four of those, bebeb338 took 2.6 to 2.7 s and passed each time. Whether these changes, the day's others or noise made the difference is not known.
