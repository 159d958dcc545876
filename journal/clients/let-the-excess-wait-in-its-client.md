# Do not let the excess wait in its client

2027-01-10

**Problem.** A refusal is not free, and a loop that has fallen behind pays for hasty clients' copies even before it reads them. So [replicas that share cores collapse](drain-a-third-of-the-queue.md#on-the-rig), and the others serve about 70% of their peak in time, where the aim is 80%.

**How we knew.** We profiled the one core of three replicas for 2.5 s after a stall, on a busy machine. Arriving packets and the kernel's timers took 41% of it. The loops had 28%, and the group 40% for the few calls that pass at any age; both include the packets that interrupted them.
With five replicas that refused everything, the loops stayed 3 s behind for over 6 s.

**Options.** We built four, and kept none.

1. [Narrow](narrow-to-a-few-calls.patch): a connection whose bytes are 300 ms old may keep only four more calls open for 8 s, by HTTP/2's `MAX_CONCURRENT_STREAMS`. The limit doubles when admitted calls fill it.
2. [Shut](shut-until-its-turn.patch): it may open none until its turn. The calls that then come count their age from the shutting.
3. [Long rounds](long-rounds-in-an-overload.patch): in an overload a round takes 24 ms, which leaves the cores to the loop.
4. [Shedding](shed-calls-in-the-client.patch): with no retry to spare, each refusal has the Go client fail its next four calls unsent.

These are single runs of `bench/measure`, with TLS and no caps on disks, in windows of 8 s that begin 2 s after the load is whole. They are percentages of each run's own peak, answered within 300 ms.
The stall is 5 s at 90% of that peak, and its figure is the seconds until 99% are answered.

| replicas, and clients | build | peak | twice | three times | stall |
| --- | --- | --- | --- | --- | --- |
| nine of one core, hasty | no limit, from [an earlier run](drain-a-third-of-the-queue.md#on-the-rig)\* | 57,700 | 74 | 71 | 5 |
| | 1 and 3 | 73,600 | 74 | 64 | over 9 |
| | 2 and 3 | 69,500 | 83 | 25† | over 9 |
| nine on two cores, hasty | no limit\* | 8,900 | 0 to 34 | 0 to 4† | 6 |
| | 1 and 3 | 9,300 | 27 | 0† | over 9 |
| | 2 and 3 | 9,200 | 16 | 0† | over 9 |
| three on one core, hasty‡ | 3 | 9,400 | 0† | 0† | not reached |
| | 1 | 8,600 | 1† | 0† | over 9 |
| | 1 and 3 | 9,000 | 3 | 0† | over 9 |
| | 2 and 3 | 7,500 | 3 | 0† | over 9 |
| three on one core, etcd's real client | 2 and 3 | 6,800 | 22 | 2† | 9 |
| three on one core, ours | 3 and 4 | 10,000 | 7 | 5 | not reached |
| | 4, and 3 at times\* | 10,700 | 6 to 78 | 2 to 38 | 5 |

\* A trial build that changed its budget as it ran, in windows of 4 s. Its stalls had long rounds and a budget of 200 ms, in which age counted half.
† The generator ran a second late or more, so the run says little about the group. ‡ The host took up to 44% of these cores.

**Choice.** None. A limit on streams did cut the packets: three replicas on one core took in 27 Mbit/s each at twice the peak, against 46, and their calls were 1.2 s old, against 5.9. But no more were prompt, and stalls lasted longer.
Our reading is that only a final refusal stops a hasty client's copies, and a call that waits in its client gets none. With the first limit, such calls also pass for fresh when they come.
Long rounds showed no gain beyond the noise. Shedding halved what a client sent in a test that refuses half of all calls. But it fails calls that might have been served, and our runs with and without it were spoilt by a starved generator.

**Wrong guesses.** That the excess must cost no packets before anything else could help. That a queue in the client is harmless, because what is given up there is never sent.

## What stands in the way

- With a core each, replicas answer 75 to 89% of their peak at twice that, late answers included. So the cost of refusals alone nearly uses up the aim.
- The wait is then in the loop as much as in the group. Calls are admitted until the loop is late, and a thread's priority cannot be raised without a privilege.
- We did not build refusals that wait for the connection's next write. At 5 to 15 calls a second, the kernel's delayed acknowledgement would take the place of most packets that they save.
- `window` and `lag` remain beside the rule, [for the same reasons as before](one-rule-for-overload.md#what-it-replaced-and-what-stays).
- No run is of the rule exactly as it now is, or in turns with an earlier version. `bench/overload` makes those.
