# The gate runs in lanes, and its computing takes the time that is left

2027-01-10

**Problem.** The gate took 35 to 53 minutes on 32 cores, and mostly waited. One unsteady test, or one seed, left no time for a second run.

**How we knew.** Ten stages ran in turn, and the simulator was in the sixth. Nobody had recorded the steps' times.

**Options.** (1) Give 16 cores to the steps that compute, and four lanes of four to those with real clocks. Half of the machine would idle once the lanes were done, and nine replicas under the race detector would have four cores.
(2) Give four lanes eight cores each, and run the computing on all 32 in Linux's idle class, so that it gets only what a lane leaves. (3) Cache the results of deterministic steps, which would make a pass say less.

**Choice.** The second; the others were not built. Each lane also has a network of its own, so whatever needs a registry is fetched first. A step's output and verdict are printed as it ends. With under 16 cores, or no right to a network, the steps run in turn.

**Wrong guesses.** That the seeds and mutants would be the longest steps: the Spin model and the simulator's stories were, so the first layout's second stage waited four minutes for Spin alone. And that a lane's cores were its own. They are so only against the gate's other steps.

## The first run

This was `a28c08db`, with eight other jobs of building and testing on the same machine. It passed in 39 minutes. The steps with real clocks were done after 14.

| step | seconds | began at | | step | seconds | began at |
| --- | --- | --- | --- | --- | --- | --- |
| `test` | 527 | 11 | | `lint` | 814 | 11 |
| `race` | 518 | 11 | | `sim` | 1,196 | 11 |
| `security` | 384 | 11 | | `spec` | 1,450 | 11 |
| `libraries` | 258 | 11 | | `stories` | 878 | 1,461 |
| `heavy` | 457 | 269 | | `mutants` | 582 | 1,461 |
| `32bit` | 449 | 395 | | `deploy` | 569 | 1,461 |
| `clients` | 198 | 529 | | `fuzz` | 101 | 1,461 |
| `short` | 146 | 538 | | `judges` | 66 | 1,461 |
| `differential` | 85 | 684 | | | | |
| `browser` | 20 | 726 | | | | |

The computing steps are now four lists that run side by side, with no stages. The commands' tests under the race detector took 384 s of their 600 in a shared lane, and are now a step of their own.

## The second run

This was `59f1a8b7`, begun while the first was ending, beside the same eight jobs, at a load of over 400. Three steps failed, and it was stopped.

| test | what happened |
| --- | --- |
| `cmd/keelhaul` under the race detector | It was in its last test when its ten minutes ended. |
| `TestRealGroup` | Recovery took 41.6 s, and a watch was 21 s behind. No answer was wrong. |
| `TestHungDiskDoesNotHoldUpAReset`, `TestShortPauseOfTheSurvivorLateInARefillLosesNothing`, `TestWatchedDeletionOfManyKeys` | Each missed a time. |
| `TestGiveUpAfterEndsAWait` | It found two resets, and not one. [The first was the group's founding](../bugs/a-test-counted-a-slow-founding-as-a-second-reset.md). |

Linux shares a core by session first, so each other job had as much weight on its three cores as the whole gate had on 32. The three tests of `test/boots` took 348 s there, and passed in 36 s on quieter cores ten minutes later.
Starvation is the presumed cause, and was traced only for the last. So run the gate on a machine that does nothing else.

## The third run

This was `521a31ad`, on 28 cores and so in three lanes, with two testers on the other four cores. It passed in **21 minutes**, of which the steps with real clocks took 14.

| step | seconds | began at | | step | seconds | began at |
| --- | --- | --- | --- | --- | --- | --- |
| `test` | 534 | 3 | | `sim` | 693 | 3 |
| `race` | 318 | 3 | | `mutants` | 516 | 696 |
| `heavy` | 275 | 3 | | `stories` | 1,256 | 3 |
| `32bit` | 254 | 278 | | `spec` | 1,254 | 3 |
| `security` | 313 | 321 | | `lint` | 418 | 3 |
| `libraries` | 245 | 532 | | `deploy` | 329 | 421 |
| `race-commands` | 201 | 537 | | `fuzz` | 104 | 750 |
| `clients` | 198 | 634 | | `judges` | 21 | 854 |
| `short` | 113 | 738 | | | | |
| `differential` | 42 | 777 | | | | |
| `browser` | 18 | 819 | | | | |

A fourth run, of `fa45a7e6` in four lanes on an idle machine, also took 21 minutes, and failed only on that test of `give_up_after`.
The machine was full throughout, so a quicker gate now needs less computing. The whole gate has not been run on two cores since this change.

## Nothing was dropped

`test` was split into `stories`, `security` and the rest, which is computed as all packages but those. In the first run's log the three name the same 102 packages as `go list ./...`, and `race` the same 45 as before.
A package that runs as two processes gives one a list of names to run and the other the same list to skip. The seeds, mutants, models and inputs are as they were. A tester who had not written this read it, and found no step, test or seed missing.
