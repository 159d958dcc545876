# A test whose result depends on time runs in simulated time, or goes by counts

2027-01-05

**Problem.** CI runs on a host that often withholds half of its processor time. Four tests of the benchmark and of the
client port failed there, though none meant to measure speed. CI also took 47 minutes.

**How we knew.** We reproduced the failures under the race detector. Then we ran the packages that have goroutines on two
or three cores beside four busy loops, which failed seven more tests, and five in `test/boots`. Stopping the processes at random for up to 1.5 s failed none of
the mended tests. All timings are from a busy shared machine.

**Options.** Longer limits only move the failure to a slower machine, and weaken a test of a limit. Running packages in
turns had been tried, and did not cure the tests. `testing/synctest` stops the clock while anything computes, but needs
connections in memory, and the client port needs real sockets.

**Choice.** The tests of the benchmark's fake group, of the peer port's admission, and of the client's hedges and short
leases run in `testing/synctest`. Over real sockets, faults come at a count of requests, and the test itself takes the
looks of the detector of hung connections. `./check` runs steps side by side if they only compute, or mostly wait.

**Wrong guesses.** We suspected a spin or a costly hash when the race build answered 231 requests in 9 s. Then we suspected
the heap's ballast alone, but without it the test still failed.

## Why the race build was so slow

40% of the samples were in the kernel, in page faults on the detector's own tables: waiting for a page table's lock, or for
the other processors to flush their TLBs. A virtual processor that the host has descheduled holds up both. The ballast added to that, since
with an idle collector every allocation touches new pages, and each run in the test cleared another 512 MiB.

The connection that ended in `TestMeterKnowsTheWindows` had a complete put of 1 MiB that had waited for eight looks. The test
took a look every 250 ms, and a replica takes one each second.

## What the exact tests found

In simulated time, an occasional run reported no repeated request at all. An add that was sent
again, lost to its own first copy and then won, was not counted as repeated.

## The time of CI

- Each fuzzer had all the cores for at least 5 s, in turn, and was compiled anew. Now they run at once, each on one core for 5 s times the
  number of cores.
- `heavy` ran the ordinary tests of its packages a second time. Now it runs only those declared behind the build tag.
- Three heavy tests of the configuration each used one core, and the collector ran all the time on a tiny heap. Two are now split into eight parts.

## Still dependent on the machine

`TestRealGroup` and `TestCrowdOfWideRequestsIsServedInTurn` run real replicas, whose requests expire after 3.5 s. Both failed when two cores were shared with
four busy loops, three other packages' tests and other work. The first loaded 44% of its data, and the second finished 99 of its 100 writes within a minute.
Both passed on two cores beside only two busy loops.

`test/boots` failed there too, while the host withheld about half of the time: with two groups of nine at once, four groups did not
come to serve within three minutes, and in two of them the replicas could not hear each other. We did not find the cause. A peer's
handshake has a fixed limit of 3 s, and all of a group's handshakes begin together.
