# An idle replica takes an eighth of a core, and we leave it so

2027-01-04

**Problem.** 108 replicas on one machine took 18 cores to serve 1,200 ops/s. Was any of that avoidable?

**How we knew.** One of nine idle replicas, with its supervisor, takes an eighth of a core on a busy 32-core virtual
machine. The protocol's own step is 6% of the profile, and the rest is waking up. A heartbeat goes to each of eight
peers every 25 ms, which makes about 3,000 context switches a second, and on a virtual machine each switch is costly.

**Options.** We measured two changes. A third, fewer heartbeats between followers when nothing happens, would help and
was not built.

| runs of 15 s, load average 30 to 55 | % of a core | switches a second |
| --- | --- | --- |
| as it is | 11.7; 13.4; 9.2 | 3,090; 3,190; 2,720 |
| every replica ticks at the same instant of the clock | 11.7; 13.5 | 2,960; 3,390 |
| one processor for the runtime | 8.2 | 2,150 |

**Choice.** Leave it as it is. A leader's death must be noticed in 150 ms, and its successor must know at once which
replicas are alive. So fewer heartbeats would be a change to the failure detector, to save 3% of a 4-core machine that
in service is never idle.

**Wrong guesses.** That heartbeats which arrive together would share a wake-up. It made no difference, and was not
committed.

## The other costs

An idle replica takes 88 MB of memory and 33 MB of disk (two log files, made in advance). It writes nothing, and its
scrubber reads 0.8 MB/s. Those seemed fair.

**Since then.** Overturned in part: [idle links nap](idle-links-nap.md), and [the log is quiet](../storage/a-quiet-group-makes-no-claims.md).
