# A campaign of seeds runs one simulator process on each core

2027-01-04

**Problem.** We wanted a million seeds of nine replicas in 16 core-hours, which is 60 ms each. One took 790 ms. Faults,
load, durations and checks were not to change. Later we wanted a million seeds in under three hours, which is 110 a
second. On 29 cores we got 46, at 630 ms of a core each, though one seed alone took 370.

**How we knew.** From profiles, which were flat. A seed of nine is about 18 simulated seconds, in which the replicas
send each other heartbeats 40 times a second. Half the time was in the code that ships, and no function had more than
6%. With a goroutine for each of 32 cores, a quarter of the machine was idle.

**Options.** The tables below have all that we tried. Passing heartbeats as copies, with two smaller changes, gained
about 35%, and huge pages 18%. In one pair of 20 s runs, one process ran 40 seeds a second, and 32 processes ran 62.
Profile-guided optimisation, and other settings of `GOGC`, gained 2% or less.

**Choice.** Those gains, and a process for each core (`worker.go`). That also lets a seed that spins or overflows its
stack fail by itself. **We did not reach 60 ms:** a seed of nine went from 793 ms to 504. A campaign went from 24 seeds
a second to 53 on a shared machine.

**Wrong guesses.** We guessed that signatures would dominate and could be memoised. SipHash was 3%, and the checkers
less than 1%. Later we guessed that allocation was most of the cost. Two fifths less allocation gave an eighth, and what
is left is the protocol's own work.

## One seed

| tried | gain | kept |
| --- | --- | --- |
| heartbeats cross the network as copies, a typed heap for the queue of events, no allocation to wake an actor | about 35% | yes |
| the heap on huge pages | 18% | yes |
| profile-guided optimisation, with and without `GOAMD64=v3` | within the noise | no |
| `GOGC` of 200, 400 or 5000, instead of 1000 | within the noise, or worse | no |

The machine was busy, and two runs of one binary differed by up to 30%. The next two versions ran side by side, 100
seeds each, twice. The protocol also gained some rules between the two commits.

| replicas | 3 | 5 | 9 |
| --- | --- | --- | --- |
| ms of a core, before (`29ce469`) | 119 | 245 | 793 |
| after (`75c0c86`) | 94 | 181 | 504 |

So a million seeds of nine take 140 core-hours, and a million of 3, 5 and 9 in turn about 70.

**Is it as strict?** Encoding and decoding heartbeats took a third of a run. A copy shares nothing with its sender. A
heartbeat is still encoded when it carries batches or long lists, or is duplicated, forged or tampered with. One in 256
of the rest is encoded too, and must decode to the same. The traces of 150 seeds were the same line for line, and every
mutant is caught.

## On all the cores

The idle cores came from sharing one heap. The live heap is tiny, so collections come often, and each holds up every
core. We did not measure which phase of a collection does it.

With a process for each core the profile was flat again, with a seed allocating 216 MB in a million allocations. Two
runs of one binary on two cores differed by 15%, which hid any gain. So we ran the candidates at the same time *on the
same cores*, where all have the same neighbours, and compared their CPU time over 84 seeds.

| tried | gain | kept |
| --- | --- | --- |
| profile-guided optimisation with `GOAMD64=v3`; the older collector; size-specialised malloc | 2% or less, or worse | no |
| `GOGC=3000` | none: the kernel zeroes what the collector saves | no |
| an untouched 128 MB slice, instead of `GOGC=1000` | 5% | yes |
| packets in envelopes that are used again, and one undo buffer for each simulated file | 1.5%, for 36 MB less | yes |
| in the code that ships: nothing moves to the heap to be signed, a step's list of effects is pooled, entries are ranked in place | 10% | yes |

The traces of 147 seeds were the same before and after each change.

| on 32 cores that others were using too | their share | seeds a second | ms of a core for each |
| --- | --- | --- | --- |
| before (`730555d`) | 46% | 24 | 531 |
| after (`8b14f33`), in the next half minute | 43% | 53 | 328 |
| after (`e89880e`), at a quieter time | 20% | 82 | 269 |

That would be 97 to 119 a second with the machine to itself, which we have not measured. A million seeds of 3, 5 and 9
in turn take 75 to 90 core-hours. Each minute a campaign prints its totals and which range of seeds is complete, so it
can be run in parts. [What the next seeds found](simulate-small-groups.md) has its own page.

## Two bugs found on the way

- **A false `record-lost`.** A checkpointer that starts looks only at its newest checkpoints, and a replica that was
  stopped while it fetched can have any number of checkpoints above its anchor. Looking at eight instead of four only
  made that rarer. Now the consensus node asks for the anchor by name, if the first report lacks it. With only one root
  looked at, 400 seeds held.
- **`give_up_after = "1h"` gave up after two minutes**, where its count saturated. That was documented, but a setting
  that risks a confirmed write should never act early.
