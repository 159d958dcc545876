# The Spin model checks boots and old disks, on five seats where three are too few

2027-01-05

**Problem.** The model had no fault in which a replica's data and mark go back in time together. So it passed a protocol
in which one old disk loses a confirmed write. [The new rule](../protocol/a-vote-does-not-outlive-a-boot.md) (a vote
does not outlive a boot, the roll call, the precaution) has conditions that look optional and are not.

**How we knew.** With the new fault and the old rule, the model gives a stale read after 24 states and a lost write
after 1,501.

**Options.** Three seats are cheap, 1 to 7 million states a run, but cannot show a precaution with both an absent
replica and an old disk. Five seats from the start cost 44 million states for one write, one boot and one old disk, and
two of the wrong roll calls need three old disks and some 30 steps. Five seats from the end of a fixed scenario cost
27,604 and 1.4 million states. Adding roll calls to every old run took the largest from 14.7 to 20.8 million states, and
to 4.5 GB.

**Choice.** The number of seats is a parameter. The old safety runs keep their bounds and have no roll call; six of the
seven have exactly their old number of states. New runs on three seats have boots, old disks and roll calls. Two
scenarios on five seats reach the deep mutants. One search of five seats from the start is among the large runs.
[spec/README.md](../../spec/README.md) has all counts.

**Wrong guesses.** We first made every candidate promise its ballot before anybody else, in all runs. That is what the
code does, and a roll call needs it. But the mutant `votes-by-old-roster` then passed: the old model's freedom to let
the winner promise last had let three seats act like a larger group. So the old runs keep that freedom. We also expected
that the precaution loses no *commit* with one old disk. It can; see below.

*Since then.* A power cut opens an epoch, and [the model checks that it announces every loss](a-roll-calls-epoch-excuses-nothing.md#the-spin-model).

## What it found

- **The rule holds within the bounds.** With a minority damaged and no precaution, no write is lost and no read is
  stale. A power cut from which all return opens no epoch. Every well-formed state still converges within two ballots.
- **A commit can come after the precaution has opened.** A reset waits for the promises of a majority, but the
  precaution counts all who are present. Seat 1 acknowledges an entry and boots on an old disk. Seats 1 and 2 promise
  the reset, which opens. Seat 0 has not promised yet, stores the entry, and so commits it with seat 1's forgotten vote.
  The entry is lost. No client is told that it was written, because a reply needs a seal from a majority that has
  promised no later ballot. So the model demands that the precaution keep what was committed when it opened, and
  `limit-late-commit` keeps the counter-example. Counting only replicas that have promised also closes the gap: that
  variant passed the strict property on five seats, in 38.8 million states.
- **Taking promises from incarnations younger than the ballot fails on three seats too,** with one old disk and two
  rival ballots (`young-witness-of-3`). It needs no long scenario.
- **"All are present, and it is not enough" is no longer grounds for a reset in the model.** If all are present, a
  majority is either corrupt or can hold a roll call. The mutant that removed those grounds had become the rule itself,
  so `no-roll-call` replaces it.
- **"Every boot is a new incarnation" was a mutant, and is now the rule.** Two mutants take its place: a kill that
  counts as a boot, and a boot that leaves the replica with no mark.

## What it cannot show

The model has no timers, seals, checkpoints or files. So it says nothing of the 15 s wait, or of whether the copy of the
mark in memory really tells a kill from a boot. It does not have the rule by which a reset without a seal yields to a
replica that returns with more history. It checks a read at one moment, though real answers come from several. It
catches a roll call without the level majority only from the end of a scenario that was written for that mutant. Nine
seats are far out of reach.

## Keeping it quick

Each step used to carry its own copy of the checks, and the first batch of six runs, two of them on five seats, took
five minutes, nearly all of it in the compiler. Now one copy follows every step, inside the same atomic sequence, and
five seats compile in 8 s at a lower level of optimisation. Timings were taken on a busy shared machine.
