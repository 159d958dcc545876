# A salvage during an upgrade can wait for the upgrade

2027-01-06

**How it showed.** An independent tester of salvage lost one chunk on every replica of three, and started one with the earlier program and one with the present one,
with `give_up_after` set and the third off. They opened an epoch, and then stayed `catching-up` and logged `split` for all of the 100 s that the test waited. No answer was wrong.

**Cause.** [The longer replay](a-swap-of-a-lost-key-cost-all-later-writes.md) brought it in. The two programs replay a salvaged checkpoint to different roots, every time.
A replica gives up on its state only if a majority of all seats differs from it (`tickDivergence`), so with one against one both reload for ever.

**What ends it.** Either program on a majority of the seats. We tried these on real processes, on one machine, after 20 s of the hang:

| then | first write after | new epochs in all | keys that differed from the confirmed ones |
| --- | --- | --- | --- |
| the replica with the earlier program is upgraded (once in each seat) | 3.2 s and 3.3 s | 2 | 0 of 300 |
| the third replica starts with the present program | 1.5 s | 1 | 0 of 300 |

The second epoch named no loss beyond that of the first. If the earlier program gets the majority instead, its shorter replay counts, as it did before.

The tester also saw, once, a group that had salvaged with the earlier program lose power before its next checkpoint and come up with the present one.
It opened a second epoch that "may have lost: anything", with the keys of the longer replay.

**Fix.** None yet. We weighed three ways, and built none.

- A replica could give up without a majority against it. Then one corrupt replica could bring a healthy group to a reset, which that rule is there to prevent. And the earlier program would keep the old rule.
- The present program could fall back on the earlier replay after a split. That takes both replays in one program, and a corrupt peer could make it drop confirmed writes that it can keep.
- The longer replay could be undone. But the shorter one drops confirmed writes in such a salvage with or without an upgrade, and this bug costs only time.

**Test.** `TestKnownBugProgramsThatReplayDifferentlyWaitUntilOneHasAMajority`. The simulator has only one program, so a state that is forged after each replay stands in for the earlier one.
It also checks that the group serves, with all its writes, once both replay alike.

**Since then.** No earlier program runs beside [format 3](../storage/format-2-opens-in-place.md), so the expected failure is gone.
