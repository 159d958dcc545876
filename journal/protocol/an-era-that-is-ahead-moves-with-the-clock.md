# An era that is ahead of the clock still moves with it

2027-01-08

**Problem.** A write was lost in silence, with all clocks right. They had been a day fast at one blackout, so each later era
was the last plus one. Disks that went back to before an epoch worked out the same number again.

**How we knew.** [An independent tester](../results/2027-01-08-attempts-to-break-the-five-rules.md) did so with real processes whose clocks could be shifted.

**Options.** Only the last was built.

1. *Wait for the clock.* That is an outage of a day.
2. *Store the lead in the log.* The disks that go back may be from before the clocks were set right, when there was no lead.
3. *Add a random number.* Epochs would differ, but fall half of the time, and each would add to the lead.
4. *Round the lead up, and add it to the time.* It keeps no state. Old and new disks round to the same lead, so the later roll call has the higher era.

**Choice.** The fourth. The step is a power of two, between an eighth and a quarter of the lead, and 65,536 s at most. A lead that is round stays so.

**Wrong guesses.** Our first step had no upper limit. But a clock that reads 1970 counts as one that has stopped, and each eleventh boot would have added
a quarter to a lead of years. Such a clock now rounds nothing. A lead also stays as it is within 10 s of a round one, or every candidate whose clock is a
second behind would add a step.

## No rule always rises

Take disks whose last era is E. Started at the time E + 1, they cannot be told from those of a group whose clocks were always right, and must open E + 1
or thereabouts: a group that has lost everything has only the time, and must come out above. Started at any earlier time, they must open an era above E.
Either start may be forgotten, and the disks put back. So for epochs always to rise, all the seconds before E would need different eras between E and E + 1.

A fixed margin does not help. If every epoch added a day, to leave that room, two epochs in a row would pass what old disks open later.

## What it gains and costs

With a lead of a day, the step is 16,384 s. The old disks' own lead shrinks as time passes, and now and then rounds to a step less.

| old disks come back | before | after |
| --- | --- | --- |
| while their lead rounds as it did: 2.3 hours on average | the same epoch | a higher epoch |
| later, until the clock passes their era | the same epoch | another epoch, higher or lower; the same about 10 times in 16,384 |
| in the next 4.5 hours at most | a higher epoch | it may be lower |

The first row is where disks that lie about syncing fall. These figures are worked out, not measured.

The lead shrinks only while epochs are more than a step apart, so a group that has a blackout every hour keeps it. A lead of under 64 s is not rounded.
Each lossy epoch that is ahead also skips indexes, so disks that forget two such epochs can open a higher epoch at a lower revision.
Mutant `cc` is the old rule.

**Since then.** Where this page says "the same epoch", it is only the same era: [an epoch ends in random digits](an-epoch-ends-in-random-digits.md).
