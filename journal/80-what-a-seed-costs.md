# What a seed costs

**The problem.** We wanted a million seeds of nine replicas in 16 core-hours, which is 60 ms each. One took 790 ms.
Faults, load, durations and checks were not to change.

**We did not get there.** A seed of nine is about 18 simulated seconds, in which the replicas pulse to each other 40
times a second. Half the time was in the code that ships, and flat: no function had more than 6%. We guessed that
signatures would dominate and could be memoised. SipHash was 3%, and the checkers less than 1%.

| tried | gain | kept |
| --- | --- | --- |
| pulses cross the network as copies, a typed heap for the agenda, no allocation to wake an actor | about 35% | yes |
| the heap on huge pages | 18% | yes |
| profile-guided optimisation, with and without `GOAMD64=v3` | within the noise | no |
| `GOGC` of 200, 400 or 5000, instead of 1000 | within the noise, or worse | no |

The machine was busy, and two runs of one binary differed by up to 30%. These ran side by side, 100 seeds each, twice.
The protocol also gained some rules between the two commits.

| replicas | 3 | 5 | 9 |
| --- | --- | --- | --- |
| ms of a core, before (`29ce469`) | 119 | 245 | 793 |
| after (`75c0c86`) | 94 | 181 | 504 |

So a million seeds of nine take 140 core-hours, and a million of 3, 5 and 9 in turn about 70.

**Is it as strict?** Encoding and decoding pulses took a third of a run. A copy shares nothing with its sender. A pulse
is still encoded when it carries batches or long lists, is duplicated, forged or tampered with, and one in 256 of the
rest is encoded and must decode to the same. The traces of 150 seeds were the same line for line, and every mutant is caught.

## Found on the way

- **A false `record-lost`.** A keeper that starts looks only at its newest checkpoints, and a replica that was stopped while it
  fetched can have any number above its anchor. Looking at eight instead of four only made that rarer. Now the core asks for the
  anchor by name, if the first report lacks it. With only one root looked at, 400 seeds held.
- **`give_up_after = "1h"` gave up after two minutes**, where its count saturated. That was documented, but a setting
  that risks a confirmed write should never act early.
