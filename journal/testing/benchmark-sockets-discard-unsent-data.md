# The benchmark's sockets discard unsent data when they close

2027-01-04

**Problem.** In the first trial of `bench/growth` on many machines, a run ended with **a counter one too high**, in both
load processes. It had begun a second after an overloaded run on the same counters, from a machine whose tunnel had
dropped 1.3 million packets.

**How we knew.** We overloaded a group, let the load end, and went on adding up the counters. The sum kept rising,
because the kernel was still delivering requests that dead processes had given up on.

| seconds after the load's processes had ended | 0 | 3 | 10 | 21 |
| --- | --- | --- | --- | --- |
| their sockets that still had data to send | 4,938 | 2,839 | 1,374 | 591 |
| the sum of the counters | 85,304 | 85,449 | 85,646 | 85,683 |

**Options.** There were two explanations: a write had been applied twice, or an add of the earlier run had arrived after
the later run read its starting totals. [The benchmark's checker](the-benchmark-checks-every-answer.md) allows for late
copies of its own requests, but assumes that nobody else adds to the counters. No other fix than the chosen one is
recorded.

**Choice.** The benchmark's sockets now discard unsent data when they close. The same experiment then showed no such
sockets, and a sum that did not move. No check was changed. The lesson holds for any client: a write that timed out can
take effect long after its process has gone.

**Wrong guesses.** Not recorded as guesses. Two set-ups failed, and are told below: one client machine for the whole
load, and every client driving twelve regions.

## One client machine was not enough

With one 8-core client, 50,000 ops/s through etcd's API failed one request in five. The sign was the generator's own
lateness, 1.6 s. With three 4-core clients it ran 3 ms late, and nothing failed.

## Keeping machines in step

`bench/growth` needs a fresh group for each point, on a dozen machines, without assuming a way to log in to them. A
timetable would waste the slack in every slot. So the machines keep in step through the group that they are measuring.
Clients write their reports to it, servers write the most memory and disk that they have used, and all move on when a
key says so.

One client once met the *previous* group on the same port, just as that group was ending, and then rightly refused the
new group for minutes. Each point has its own ports for that reason, and so should whatever ran before.

## Bounds at small sizes

Memory follows the state closely: 0.4 GB, plus 1.13 times what `keelhaul_state_bytes` says. That metric includes up to
256 MiB of history, which is most of a small state. So the bound holds everywhere by the replica's own count of the
state. By the user's count it is missed by up to 12% at 0.1 and 0.5 GB. We report both, and left the default: a smaller
history would cut watchers off sooner, to save memory where there is plenty.

## Twelve regions

The plan was the hardest arrangement. Each of twelve clients routes to all twelve groups, so that a dead region could
hurt the others through the process that they share. The rehearsal, with two small groups, went well. At full size the
run measured the load generators instead.

- Two clients were starved by their hosts, and on them 2.2 million requests to healthy regions failed. On the other ten,
  none did.
- Every client's waits rose every 20 s or so, each at its own times, at first to seconds and less as the run went on. We
  suspect the generator's garbage collector and fresh pages, since its twelve checkers hold 2.2 GB of heap. That was not
  profiled.
- On the four clients that ran least late, the other regions' p99 was 307 ms in the first 40 s, then 38 with four
  replicas destroyed, 35, and 46 with all nine destroyed.

While we still had the machines we offered the same load and faults again, with a process for each region and none on
the two starved clients. The generators then ran under 2 ms late, except the damaged region's, and the other eleven
regions noticed nothing. That shows that the groups are independent. That they are also independent behind a *shared
router*, at this rate, rests on the first run's better clients and on a unit test. It should be run again with a
generator whose checkers keep their data off the heap.
