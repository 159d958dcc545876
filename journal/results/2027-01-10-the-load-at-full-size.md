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

## Against `b4ced4d7`

Three groups stood side by side, and each ran both programs, so a pair shares its machines. Semicolons separate the groups. Each program began from a copy of the same disks, which `b4ced4d7` had aged to 4.5 GB with 150 s of `writes`. Full-grown files have about 6.
"Now" is `6d16fe9c`. Under `grid` the second group ran it first, and the others second; the fleets ran `b4ced4d7` first. The first group was the slowest under both.
A program's four runs of `grid` followed each other with 25 s between. The hosts took 0.02 to 0.18 cores from the median replica, much less than in the trials.

| | target | `b4ced4d7` | now |
|---|---|---|---|
| calm, 60 s: failed | none | missed its start; none; none | none in three |
| p50, ms | | -; 67; 80 | 85; 69; 71 |
| p99, ms | 120 | -; 178; 223 | 250; 160; 172 |
| pinned to two cores, 30 s: failed | none | 12%; none; none | none in three |
| p99, ms | | infinite; 238; 195 | 299; 156; 240 |
| two replicas stopped for 50 ms in every 100, 30 s: failed | under 0.1% | 19%; 0.13%; 0.02% | none in three |
| p99, ms | | infinite; 401; 397 | 352; 299; 311 |
| a power cut: the first write, s | | 9.7; 7.3; 9.7 | 9.4; 10.1; 10.7 |
| five seconds in a row at 80% | | over 133; 34; 37 | 38; 21; 29 |
| at 90% | | over 133; 80; over 133 | 56; 39; 48 |
| at 99% | 30, and 80 at the least | over 133 in three | over 134; 81; 101, which did not last |
| served from 113 to 133 s | | 70%; 82%; 83% | 77%; 100%; 91% |
| 90,000, four killed with the leader: all back, s | 30 | 100; not in 120; not in 120 | 22; 22; 39 |
| leases lost | none | 0; 4,509; 41 | none in three |

In the second group's wave under `b4ced4d7`, about 2,000 controllers also lacked a dispatch a minute after the run, though their watches were open. That was not traced, and did not happen under the new program.

### Ten minutes, with a mirror

Each group went on with the program that it had, from 45 s after its run with a power cut. So these are not pairs. A mirror of the same program began its first base 90 s before, and overlapped the last 10 s of that run. The files grew to between 5.3 and 5.8 GB.

| | the first group, now | the third, now | the second, `b4ced4d7` |
|---|---|---|---|
| failed, of 30 million | **3.3%** | none | 0.6% |
| p50, p99, ms | 139, infinite | 96, 236 | 114, 516 |
| the mirror's first base | 6 min 35 s | 7 min 7 s | not whole in 11 min |
| its longest lag after that, s | 4.2, and over 2 in 9 of 291 readings | 0.9 | |

The slowest group failed in spells of 5 to 15 s, in which hardly any call was answered within 300 ms. Two came in the first 20 s, and six in the second half. Their cause was not traced.
They look like the spells after a power cut: the rule lets a queue grow to 500 ms before it refuses for good, and clients copy their calls at 300. Whether `b4ced4d7` would have done better on those machines was not measured; it failed 12% there when pinned.

### 200,000 behind 12 gateways

In one run four replicas were killed with the leader at 16 s and started at 30, and all nine lost power from 55 to 60 s. A dispatch is the time to the last controller. The last column has one loop in each gateway, [which is what stays](../speed/a-wave-gets-the-processor.md#a-gateway-has-two-loops).

| | target | `b4ced4d7` | two loops | one loop |
|---|---|---|---|---|
| a dispatch: the median of twelve, s | 1 | 0.9; 1.0; 1.2 | 1.2; 1.4; 1.2 | 1.0; 1.3; 1.0 |
| the longest | | 1.6; 1.8; 2.0 | 1.7; 2.0; 1.9 | 1.3; 1.7; 1.5 |
| the longer of the two around the deaths | 2 | 1.0; 0.9; 1.2 | 1.4; 1.5; 1.3 | 1.3; 1.4; 1.3 |
| after the power cut, half are back, s | | 20; 17; 18 | 24; 23; 23 | 24; 24; 23 |
| 99% | | 40; 32; 35 | 40; 43; 43 | 42; 55; 38 |
| all | 20 | 101; 60; 59 | 81; 114; 113 | 115; not in 115; 63 |
| half have the first dispatch since | | 23; 20; 20 | 31; 30; 33 | 32; 34; 30 |
| leases lost | none | 1; 0; 0 | 0; 48; 18 | 32; 281; 0 |

No dispatch fell due within 4 s after the deaths, so that row misses the worst moment. Two controllers of one run with two loops were not back for a second at that time.

**The power cut is worse than under `b4ced4d7`, and we have not found why.** The second loop was our guess, and is not the cause. The hosts took 0.6 to 1.5 cores from one or two gateways of each group in the later runs, and at most 0.6 in the first.
That may explain the last controllers, but hardly the 10 s by which the middle one's dispatch is later. With two loops, twice as many renewals had no answer, so gateways may now queue what they used to refuse. Resumed watches also wait for each other now.
The listed leases ended about 100 s after the power came back, when their holders' back-off had outlasted the minute for which time stands still.

## Where the time goes now

The same runs. A machine's use is the median's, in the third group.

| job | took | the limit | half; 90%; the last | computing, cores | sending | disk | waiting, and for what | why the last were last |
|---|---|---|---|---|---|---|---|---|
| `grid`, 50,000 ops/s | p50 71 ms, p99 172; none failed | 34 ms | a batch's mean wait: 54; 60; 70 ms | program 1.03; tunnels and kernel 1.07; host 0.07; idle 0.84 | 39 Mbit/s; 25,000 packets | 16% busy; reads 13 MiB/s, writes 14 | for a core: 0.9 threads. [By stage](../speed/who-works-first.md): gathering, the entry, applying and storing, the seal | slower machines |
| a power cut, until a replica serves | the first write at 10.7 s | 6 s | 8.4; 10.3; 13.5 s | not sampled | | | for the replay's reads | not traced |
| from 30 to 90 s after it | 30 to 98% served, by the second | [53 s for 99% on such files](../storage/a-cold-key-holds-up-only-its-own-request.md#the-limit) | warming was not timed by machine | 1.12; 1.10; 0.12; 0.62 | 40; 30,000 | 31 MiB/s in 2,700 operations | for a core: 1.2 threads. A batch waited 217 ms, so calls were copied | all were alike |
| the same in the second group | 86 to 99% served | the same | | 1.10; 1.07; 0.07; 0.74 | 31; 23,000 | 35 MiB/s in 3,100 operations | **for the disk.** A batch waited 86 ms | |

## What stands in the way

- **A power cut.** On the quickest machines it is the disk: its operations are used up, and 99% come at 81 s, against a limit of 53. On the others it is the cores. Being cold takes what little is spare, waits pass 300 ms, and copies then use up the rest, in spells.
  Reaching 30 s needs fewer bytes on the disk, or a write that does not need its chunk on all nine. Neither was built.
- **The calm p99.** The tunnels take as much as the program, and about one thread is always ready with no core. Applying was 28% of the program in a trial, with a flat profile.
- **200,000 after a power cut.** The first write takes over 5 s, so all shake hands again. The load's own handshakes ran up to 22 s late, so these figures are partly the load's.
