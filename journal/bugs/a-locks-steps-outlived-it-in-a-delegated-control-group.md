# A lock's steps outlived it even in a delegated control group

2027-01-10

**How it showed.** As expected failures. A step of `keelhaul lock` that ran as another user, or that `/proc` hid, worked on beside the next holder. A reviewer of the known issues proposed a control group where one can be had.

**Cause.** The guard stopped steps only by signals, which need the same user and a number. A control group [had been rejected](a-locks-steps-outlived-its-guard.md) as the cure for a guard that dies, and so was not tried for one that lives.

**Fix.** If its own control group is delegated to its user, `keelhaul lock` starts the command in a new one below that. When SIGKILL is due, it or its guard has Linux kill the whole group. What a successful command leaves running is moved back.
Root owns every group, so for root only one counts that bears systemd's mark of delegation. Elsewhere nothing changes.

**Test.** `TestLockInADelegatedGroupStopsAStepThatItCannotSignalOrSee`, and `TestLockInADelegatedGroupGivesBackWhatItsCommandLeaves`. They make their own delegated group, and have not been run under systemd.

**Cost.** A command that reads its limits only from its own control group finds none there. An empty group stays if both processes are killed, until its manager ends the unit.

**What is left.** Such a step gets no SIGTERM first. Without delegation, or before Linux 5.14, all is as it was. A group kills nothing by itself, so it does not help if both processes are killed, or both are late. The expected failures stay for those cases.
