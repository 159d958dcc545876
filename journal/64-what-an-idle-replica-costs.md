# What an idle replica costs

**Problem.** 108 replicas on one machine took 18 cores to serve 1,200 ops/s. Was any of that silly?

One of nine idle replicas on a busy 32-core virtual machine, with its supervisor, takes 88 MB of memory and 33 MB of disk
(two log files, made in advance). It writes nothing, and its scrubber reads 0.8 MB/s. Those seemed fair. But it also takes
an eighth of a core.

The protocol's own step is 6% of the profile. The rest is waking up: a pulse goes to each of eight peers every 25 ms, which
makes about 3,000 context switches a second, and on a virtual machine each is dear.

| runs of 15 s, load average 30 to 55 | % of a core | switches a second |
| --- | --- | --- |
| as it is | 11.7; 13.4; 9.2 | 3,090; 3,190; 2,720 |
| every replica ticks at the same instant of the clock | 11.7; 13.5 | 2,960; 3,390 |
| one processor for the runtime | 8.2 | 2,150 |

The guess was that pulses which arrive together would share a wake-up. It made no difference, and was not committed.

**Left as it is.** What would help is fewer pulses between followers when nothing happens. But a leader's death must
be noticed in 150 ms and its successor must know at once who is alive, so that is a change to the failure detector, for
3% of a 4-core machine that in service is never idle.
