# A second reader checks every changed test, by breaking what the test guards

2027-01-05

**Problem.** A fault test may not be loosened to make it pass. The rule that [a vote does not outlive a
boot](../protocol/a-vote-does-not-outlive-a-boot.md), and the other fixes of that day, changed or deleted 114 files of
tests, checks and judges. Only one loosening is allowed: a test may expect the wait or the precautionary epoch that the
rule demands.

**How we knew.** A second reader, who wrote none of the changes, went through them, starting from commit `fd49ac7`.

**Options.** Reading alone is quick, but trusts the reason given for each change. Breaking the guarded code and running
both versions of a test takes minutes for each.

**Choice.** Read all the changes, and experiment where in doubt. Seven tests had become weaker than they needed to be,
and were tightened again. None of the seven was found to hide a bug.

**Wrong guesses.** The reason given for changing `TestFlipInStoredSkipsNoWrite` was wrong: nothing restarts. The reader's
own first bound on the precaution was wrong too, and failed seed 1399. It counted the candidate of the reset as a
voter, which the candidate becomes in memory as it opens the epoch. The bound now goes by the marks on disk.

## Weaker, and tightened again

| test | finding | now |
| --- | --- | --- |
| the outside check's `epochs` | It tried up to 10,000 later indexes for a lossy epoch's state, and beyond the watches any missing key passed for deleted. A doctored record with one key gone failed the old judge and passed the new one. | It tries only indexes that a reply, a watch or a key shows to have existed. That record is among the forgeries. |
| the simulator's referee, on epochs and on doubt | One returned replica excused an epoch or a wait, even beside a majority of sound voters. An epoch that lost nothing was excused however many were away. | Sound voters must be no majority, and an epoch needs as few away as `old_disks` allows. |
| `TestFlipInStoredSkipsNoWrite` | The old test was wrong: its last put may be *refused*, by a full outbox, and the same 6 of 30 seeds fail with no flip at all. But the new one let any put go unanswered, and waited a second before the power cut. | Every put is answered or refused within a second, and the power is cut at once. With the write skipped, 29 of 30 seeds fail. That dropped the demands that the replica converges and keeps a later put, which `TestWritesContinueAfterFlipInStored` now makes. |
| torture's foreign disk | It came only with a reboot, where it had come with a kill. | Both. |
| `TestBusyKeysPastIsFewStepsAway` | The unit of work changed. The new limit was over twice what the test needs, where the old one was 64 steps for a read that takes 58. | The limit is 5,760. The test fails at 4,800. |
| `TestLargeRemovalIsBoundedAndCopiedOnce` | "Exactly 200 changes" had become "at least 20". | Exact counts. A lease now ends in slices, and the first has 63 keys. |
| the fuzz step | All fuzzers began at 300 runs, not 10,000, for the sake of one that is slow. | Only that one does. |

## Justified by the new rule

| test | finding |
| --- | --- |
| seeds without faults; seeds with a precaution | They expect the first roll call, and a precaution that loses nothing. After a precaution a run plays no more plots that must cost nothing, and is judged like any run with a reset. |
| a run's last power cut | With replicas away it is no boot, since the group would rightly wait. Of 50 seeds, a log that is never synced fails 47 before and after. A mark that is never synced failed 28, and now fails 24. The seeds draw other faults than they did. |
| plots that used to reboot | They kill, or choose between a kill and a boot, so that they still reach the elections that they aim at. |
| two tests of a rollback that only a seal shows | They now need a machine restored with its memory. Their demands are unchanged. |
| mutants `x4-no-listening`, `x8`, `xc`, `28-beyond-mark-is-torn` | The first three patched code that is gone. The copy of the mark in memory makes the last one harmless, by argument. Their successors `x4` and `28` are caught. |
| Spin's `reboot-is-new` and `reset-only-if-corrupt` | Each became the model's rule, and has successors. The old runs keep their bounds. The model no longer has the verdict *hopeless*, which the code keeps. |
| the injector's `wipe` | It includes a reboot. `destroy` still ruins a disk without one. |

## As strict, or stricter

| test | finding |
| --- | --- |
| mutants 03, 04b, 05, 06, 07, 17, 21, 22, 24, 30, 33a | Their patches followed the code. All were run, and each is caught within 246 seeds. Mutant 23 differs only in context. |
| old disks and old marks in storms and plots | Stricter: an old mark may now meet other corruption, and `slowHolders` no longer frees its victim from its votes. |
| tests of histories that are set aside | Two unit tests went with the format that they read. Their successors demand a complete backup, where they demanded one write. |
| `TestOneRequestIsBounded`, the shares of work | Larger numbers in a new unit. The same requests must be refused. |
| the scrambler's reach | It skips two new fields that hold functions. No field that it used to reach is skipped. |
| tests of rights | Two refusals have other messages. A key now goes only on a lease of its writer, so one scene is set up differently. The list of a replica's keys has two new files, and checks their modes. |
| torture's random faults | Only additions, though a seed now draws other faults. |
| golden files, the room for a mark under strain | The formats changed. Nothing is released. |
| verdicts, store, shelf, watch, server, gate, client, configuration, documents | New cases, the hash key, and changed signatures. |

## What was not settled

The Spin runs were compared by reading, and not repeated. The restored foreign disk was run once on nine real replicas,
while other work drove the load of 32 cores towards 190. Nothing was lost, and the victim served 2.6 s after its last
start. But the check `converges` failed: from 14 s after the last fault, replicas were repeatedly *electing* for up to
0.8 s. Starvation is the likely cause, but the run has not been repeated on a quiet machine.
