# A restore deleted the old keys first, and could then fail

2027-01-06

**How it showed.** A review of the limits that the documents admit killed a restore of a group's own backup. After 20 s the group
served under a third of its keys. The review of disks, the check of the promises and a tester of the operator's tools each
found a way to the same loss with no fault: a backup from a pipe, a backup of a group whose quota was full, and a link of 1 Mbit/s.

**Cause.** The first step of a restore cleared the state, and the reset opened on whatever had arrived. Behind that were three small
faults. The command read its file twice, which a pipe does not allow. The restore's own lease was charged to the quota. And every step had
1.25 MiB, which took a thin link longer than a call may last.

**Fix.** The steps now fill tables of their own. The reset puts those in place of the old keys and leases, in one entry, and only if
they are whole. Otherwise it drops them, and its record says that nothing was lost. A pipe is copied to `$TMPDIR`, the lease needs no room,
and steps begin at 16 KiB and grow while they take under a second.

This also ends the hang after a killed restore of millions of keys on leases. The leases came last, so the reset had to delete
every such key, one by one.

**Test.** `TestRestoreThatGoesWrongSaysSoAndCostsNothing`, and `TestRestoreThatIsLeftEndsInAnEpochThatSaysSo` in the simulator; both used to demand
the loss. `TestRestoreFromAPipe`, `TestGroupWithAFullQuotaTakesItsOwnBackup` and `TestRestoreCrossesAThinLink` have the three causes.

**Cost.** Until the reset a replica holds both states. A key that is the same in both is staged as its name alone
(`TestGroupTakesItsOwnBackupWithLittleMemory`), but a backup of other data takes its whole size. The group also stays closed while the reset
copies the staged rows: 4 to 15 s for 3.4 million keys, on one busy machine. The row of totals has three more numbers, which changes the disk format.
