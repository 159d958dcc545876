# The load at full size

2027-01-10

Four questions were put to separate machines, each written down before its machines were started. One machine cannot answer them: it keeps unsynced writes in a power cut, shares one disk, and has served this load without a refusal where separate machines did not.

1. At `bebeb338`, with the program not pinned, where does the time of `grid` go, when calm and after a power cut?
2. At which stages does a calm batch wait, and what holds up a wave of 90,000 controllers?
3. With the measured queue and parked requests, does the load return, and is a calm one still refused?
4. How does the result compare with `b4ced4d7` on each target for separate machines, three times each?

**The method.** Nine AMD EPYC virtual machines of three cores, with `GOMAXPROCS=2` and the caps of *cheap*. The load had six machines of four cores, and eight from the third question on.
The state has 2 GB, and each of 20,000 controllers has TLS and its own rights. Packets pass through tunnels on the machines' own cores. A power cut lasts 5 s, is silent, and drops the writes that were not synced.
`bench/sample` recorded each machine, and `bench/where` summed that up. No run gave a wrong answer.

## Where the time went, before

Single runs of `bebeb338`, on young files. Seconds count from the machines' start. With nine machines, 90% is the eighth. A machine's use is the median's.

| job | took | the limit, and how it was counted | half; 90%; the last | computing, cores | sending | disk | waiting, and for what | why the last were last |
|---|---|---|---|---|---|---|---|---|
| `grid`, 50,000 ops/s | p50 84 ms, p99 479; 0.02% refused | 34 ms: three round trips and a sync of 4 | a batch's mean wait: 65; 79; 88 ms | program 1.03; tunnels and kernel 0.99; host 0.16; idle 0.81 | 40 of 100 Mbit/s; 26,000 packets a second | 21% busy; reads 10 MiB/s to check itself, writes 13 | **for a core:** 1.0 threads were ready and had none | slower machines. One starved machine of the load made the p99; the other five saw 291 to 295 |
| a power cut, until a replica serves | the first write at 11 s | 6 s, as the 18,000 reads that the replay makes | 9.5; 12; 20 s, and one at 126 | not sampled | | | for the disk, one chunk at a time | the host took 1.25 cores from the last |
| from then to the whole load | **not in 115 s;** 52% were served at the end | 60 s to read 2.5 GB | none had finished | 0.98; 0.82; 0.38; 0.64 | 20 to 52; up to 42,000 packets | 20 MiB/s in 1,700 operations; 28% busy | batches waited 160 to 420 ms, so 2.3 million calls were refused | the starved read only 9 to 16 MiB/s |

A calm replica's program: the state machine 43% (applying 30, the scrub 7), the clients' loop 20%, the checkpointer 16% and the node 8%.

**Threads wait while cores idle.** These machines' kernel does not preempt, and packs threads onto few cores, and the tunnel has a higher priority than the program. We left that as it is. A replica so gets 1.0 to 1.2 cores, and calm `grid` needs 1.0.

## Trials on the way

Single runs, on three sets of machines, so they show directions only.

| build | calm | after a power cut |
|---|---|---|
| cold requests [park](../storage/a-cold-key-holds-up-only-its-own-request.md), under the old rule for overload | | 50% at 32 s, and 57% at 80 s |
| that, with a quicker sweep and [an order of work](../speed/who-works-first.md) | one machine of the load was starved | 50% at 46 s, and 54% at 100 s; a million refused as an overload |
| [the measured queue](../clients/refuse-only-for-a-queue.md) as well | none failed in 50 s, with 0.46 cores taken by the hosts | 50% at 24 s, and 74% at 105 s |
| with the links' buffers timed | | 50% at 20 s, and 71% at 120 s; 2.3 million copies of calls |
| with a ceiling on the whole wait; aged files; the room fixed by hand for part of the run | | all were served from 147 s on, two seconds after the sweep had read 4.6 GB; then one more spell of 7 s |

The last three lacked [the collector's room](../speed/a-wave-gets-the-processor.md), by a mistake in merging.

**A wrong guess: that a smaller room would end the copies, and so free the cores.** With room for 800, 500 and 300 calls a batch waited 168, 135 and 95 ms, and 66%, 58% and 50% were served. The rule itself served 70 to 75%.
A refusal costs these machines as many packets as an answer. So no room helps, and they are short of cores until the sweep ends.

**Runs that were lost.** One on aged files could not grant its leases: two starved replicas were far behind, and calls at them hung. In one trial half of the load's machines missed their start, and so did all in the only wave of 90,000. The second question's wave was therefore answered on one machine.
