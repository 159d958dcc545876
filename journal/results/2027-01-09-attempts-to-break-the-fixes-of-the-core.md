# Attempts to break the fixes of the core

2027-01-09

An independent tester, a model that wrote none of the fixes, read them and attacked them with unchanged programs as separate processes, built with `-pgo=off`.
The *first build* is `58b0587`; the earliest runs used a merge of the same fixes from just before they landed.
The *second build* merges `3491ec9`, `f07610a` and `f863ff5`, and has the answers to the first finds. It had only a few minutes of tests, and no load.
All ran on four cores of a busy machine, so the times are no measurements. Volumes were ext4 images, tmpfs and bind mounts. Neither systemd nor a container was run.

## What was tried

| fix | attempt | result |
| --- | --- | --- |
| A reset needs a whole state | A majority is wiped while the rest are paused, in groups of five and nine. | It waits, and loses nothing. |
| | Three of five are wiped and one is paused. The survivor's disk is frozen, or its files are deleted. | It serves the survivor's state in 11 and 17 s. |
| | The same, but the survivor's checkpoint is zeroed, its disk gives errors, or its reads hang. | It waits for the paused replica, and loses nothing. |
| Replicas that missed an order | The earlier reproductions; and under load an order, a blackout and a wiped minority. | Nothing is lost. |
| Volumes | Mounted late on some or all; unmounted under a running majority; mounted over a replica that had given up; bound on themselves as in a unit; late beside a wiped majority; late with `give_up_after`. | Nothing is lost. |
| | Dead, replaced, given up in turn, or in other layouts. | Finds 1 to 4. |
| Histories | Eleven lossy epochs, three with the state only in memory; then overwrites, restarts, and the deletion of five files. | Each epoch that was kept exports its marker write. Find 5. |
| A log of the same lineage | A founder on its disk from before the group grew; a standby that returns after a roll call on old disks. | Both now set their writes aside. The founder's stale read remains. |
| A standby's copy (second build) | The voters are wiped, or on old disks. | The write is kept, in 3 of 3 cases. |

Four loads were recorded, and judged by an earlier tester's checker, with new faults added to its script.

| replicas | faults | requests | verdict |
| --- | --- | --- | --- |
| 5 | wipes, old disks, orders, late volumes, blackouts, cuts, pauses | 45,244 | nothing lost or wrong |
| 9 | wipes, orders, late volumes, cuts, pauses | 40,534 | nothing lost or wrong |
| 3 | orders to go on from nothing, files destroyed under running replicas | 32,525 | nothing wrong, with announced losses allowed |
| 3 | files destroyed, full disks, orders | 33,272 | likewise, but for four stalls of 30 s, which the tester puts down to the script: it ordered a replica dead that it had only cut off from its peers, and the order never succeeded |

## Finds

Each was seen at least twice, and passes without its trigger.

1. **Two late volumes of three lose a confirmed write, with no damage.** New in `51a2bac`, and open in the second build.
   r1 gives its volume up, and confirms a write with r2 while r3 is off. After a blackout r1's volume is back and r2's is 30 s late.
   r1 counts as sound at once, though its record shows an old disk. So r2 gives up the only copy, and a roll call goes on. The first build keeps the write.
2. **One dead or replaced disk in a blackout stopped the group, with all nine present.** New in the first build; `776f9d9` serves in 5 s.
   The replica waited for a serving majority, which waited for it in the roll call. A new disk that was mounted from a deeper directory counted as missing too.
   The second build serves in 22 and 23 s.
3. **A rolling reboot with a broken mount lost every later write** at the next boot with the mounts, as it does in `776f9d9`. Each replica gave its volume up on the strength of peers that had done the same.
   In the second build the roll stops, since not all serve, so the script no longer reaches its write.
4. **Two layouts hid a missing volume,** and a lossy epoch opened. One was a `log` that is mounted over its old files, which the second build mends.
   The other is a container's view of a subvolume that lies as deep as the bare mount point. That rule is unchanged.
5. **With over eight histories, each restart keeps all the store's garbage.** Nine histories of 1 MB in all, and a state of 10 MB, cost about 125 MB a restart.
   Seven restarts filled 700 MB, and the replica stayed `repairing`. With eight it levelled at 460 MB. The manual speaks only of another copy of the state. New, and open.
6. **All three are present, two are wiped, and the survivor's disk dies under it.** All say `resetting` for the 150 s of the run, as in `776f9d9`. LIMITS now admits it.

## The existing tests that changed

These verdicts come from reading the changes.

| test or judge | verdict |
| --- | --- |
| The stories in `superseded_test.go`, `second_fault_test.go`, `knownbug_history_test.go` and `limits_test.go`; `TestResetThatNeverCommittedYieldsToTheSurvivors`; the rot in `salvage_test.go`; `TestRevocation`; the plots `abandonedReset`, `blankCandidate` and `overtakenReset` | As strict about data. They give an order, so they no longer demand service unaided, which follows from the new rule. An overtaken reset is now tested there only when it was ordered. |
| `TestLateSurvivorsExportABackupWithEveryKey` | Stricter: it demands doubt and the warning. |
| `decision_test.go` | Follows the rule in both directions. Its model has no stranger, and no survivor in memory. |
| The judge in `losses.go`; the specification | Stricter for a reset from nothing. One order switches the judge's new part off for the rest of a run. |
| `TestHungDiskDoesNotHoldUpAResetThatMissesData`; the plot `hungDisk` | Weaker by design: one sets `give_up_after`, and the other demands doubt. The plot accepts a moment of doubt. |
| The plots `pausedSurvivors` and `slowSurvivors` | As strict where there are two survivors, since a laggard keeps the grace under test. |
| The story of the long queue; the known bugs of clocks that differ, of a disk that is being read, and of a missed epoch | As strict for what remains. The first three now have five replicas and a survivor. |
| `TestReplicaThatMissedALossyEpochDoesNotCountAsCorrupt`; `TestEpochDoesNotVouchForMemoryThatNobodySealed` | As strict. |
| `TestLostConfigurationCannotRollBackMovedData`, `TestSmallHistoriesDoNotPushOutALargeOne`, `TestRevivedFounderYieldsToTheRealGroup`, `TestWhatAReplicaWaitsFor`, and the tests of foreign folders and of older names | Stricter. |
| The three tests of which history is deleted | Rightly gone with that code. |
| The known bugs of late volumes and of a write only in memory | Replaced by tests that must pass. Those of volumes need the right to mount. |
| `rescuer_test.go`, `outdated_test.go`, the mutant `z2` | The same in effect. |
| `TestNoHistoryIsDeletedUnasked` | `58b0587` loosened its bound by one file after a failing run. `65b600c` keeps that and adds a direct check, which is fair. The rival edit in `aae629a` is **weaker**: it drops the count, churns twice, and passes if one checkpoint of eleven is freed. |

## Leads

- A restore, or a change of members, beside strangers or a volume that was given up.
- A standby from another history as a source for a reset.
- A survivor that leaves in the middle of a refill over a thin link.
- Histories and `foreign-*` folders that fill the disks of a majority.
- Saving a superseded state of 2 GB from memory within the 30 s.
- Flips in the memory of the watch of volumes, and in the list of preserved files.
- While a majority waits for its volumes, the rest say only `electing`, and `give_up_after` does not end the wait.
