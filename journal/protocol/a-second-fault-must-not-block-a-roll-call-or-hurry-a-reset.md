# A second fault must not block a roll call, or hurry a reset

2027-01-05

**Problem.** [The roll call and the precaution](a-vote-does-not-outlive-a-boot.md), [the provisional
reset](a-reset-waits-for-each-absent-replica.md) and [the setting aside of
histories](../storage/keep-a-superseded-checkpoint-in-place.md) had each been tested against the fault that they were
built for. A roll call needs all nine replicas, so any fault of one replica now matters after a power cut, where it used
to cost nothing.

**How we knew.** Somebody who had written none of that code read it against the proof, and wrote a scripted test in the
simulator for each doubt. Ten failed. None was run on real processes, and all times here are simulated.

**Options.** For the worst case, one slow disk after a power cut: (1) take the precaution when roll calls have failed
for 15 s, which always costs an epoch, also while the majority is only fetching the best log; (2) let the candidate wait
for the slow promise, and count that seat as unable to write meanwhile. We built only (2). With writes of up to 3 s it
served in the same epoch. With writes of up to 6 to 30 s it served within 22 s, mostly in a new epoch. Before, it did
not serve within 30 s in 10 runs of 12.

**Choice.** A precaution has a clock of its own, which runs only while a precaution is the reset decision. That one
clock ends the wait for every replica that is present but cannot take part. The price: a replica that needs over 15 s to
read its log after a power cut costs an epoch, as a machine that boots so late does.

**Wrong guesses.** We expected a repair of over 130 s among three damaged replicas to lose data, since each then counts
the others as absent. It took 198 s and lost nothing. We expected longer faults to find something in the random runs,
and they did not.

## What failed

The tests are in `internal/sim/second_fault_test.go`.

| test | what happened | cause | now |
| --- | --- | --- | --- |
| a power cut, and one disk takes seconds for a write | no service within 30 s | each ballot ended after 2 s and queued another write; the disk never looked stalled for 15 s on end | the candidate waits; a precaution ends the wait |
| a power cut, and one replica reads its disk but never finishes | no service within 30 s | a precaution waited two minutes for a starting replica | the replica counts as a possible holder, as an absent one does |
| four machines end a long wait, 3 s apart | a needless epoch | time in doubt counted towards the precaution | it does not |
| eight are wiped, the survivor's disk is full, and it pauses for 3 s in the refill | keys were lost | its grace ran while it was present but could not write | silence always gets the grace |
| survivors boot while a reset is provisional | all keys were lost, in 1 seed of 3 | they took its entry before they had looked at their own disks | they look first |
| the survivor that overtakes a reset cannot write | no service, in 1 seed of 3 | all who could write held the overtaken entry, and so could not be candidates | the reset then remains in force |
| a late survivor has its checkpoint but no log | the checkpoint was deleted | a history was named by its last record | the mark's head names it |
| the volumes are mounted after an empty epoch, with no reboot | **the epoch fell, in silence** | the volume's mark had had more writes than the copy in memory, so the copy was thrown away | such a copy gives no vote, but its head counts |
| one old disk from the moment of a reset, and the other holders away | a confirmed write was lost | one overtaken replica was grounds for a reset | fixed at the same time by other work; the test stays |
| one disk hangs while a blob is lost on all others | no service | the hung replica had to refuse the blob | the same, with a test in `boot_test.go` |

## What held

- 700 seeds with faults of up to 25 s, in bursts of 20 to 50 s.
- A power cut in groups of 5, 7 and 9, after which one replica has slow links, lacks some links, stutters, is killed
  again and again, or has lost its data and has a full disk: 40 runs of each, counting those with a wiped majority
  instead of the power cut. Each power cut ended in service within 25 s.
- Volumes that are mounted late, in groups of 1, 3 and 5, with and without the mark, a reboot and writes in between. In
  all 96 runs the old data was served again or could be exported from every replica.

## What is left

- If every machine reboots at once onto volumes from before an epoch, the epoch falls until a client shows a seal. That
  is limit 2 of the proof.
- A replica that keeps coming back starts its own wait afresh each time. One that boots again and again, and is up for
  under 0.1 s each time, kept a group from serving for a minute after a power cut. With a wiped majority, so did one
  that is killed or paused in that way, or is wiped again and again. The proof assumes that faults have stopped.
  Counting such a replica as absent would give up a survivor on a bad link.
- With a wiped majority, a replica that has lost its data and has no room for a checkpoint held up the reset for over a
  minute. That is limit 7.
- A late survivor whose log is gone still gives up its checkpoint if that is damaged too, or if its mark is gone as
  well.

**Since then.** The replica that boots again and again no longer shows in the simulator. With lives of 40 to 130 ms and pauses of 0.3 to 9 s, four of five took their precaution
on time in all 60 runs. `TestReplicaThatKeepsBootingHoldsUpNoPrecaution` keeps one of them. By default the group waits for that replica anyway.
