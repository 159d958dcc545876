# A minority of old disks cost a write, and replacing the absent hid the loss

2027-01-06

**How it showed.** The review of consensus cut the power of nine replicas, and put three of a write's five holders back on older disks.
The other two booted late, and the write was gone, in a new epoch. With one old disk and four holders away the group waited, as it
should. But when those four were replaced, as the guide advised, the write was gone and the epoch was still 1.

**Cause.** The default of `old_disks` was 2. And a roll call trusts that at most a minority is damaged, so it passed with four
empty machines in the very seats that the group had waited for.

**Fix.** [The default is the largest minority](../protocol/the-default-for-old-disks-is-the-largest-minority.md). A replica in doubt
counts, in its mark, how long it has waited for each seat. If seats that come back blank were awaited for over 15 s in all, no roll
call is won, and the group opens a new epoch. A second review found the same loss if only their data disks were replaced, so a seat whose mark names an entry that
nobody has counts too. Every report of doubt names the absent and the ways to go on, and the log repeats it each minute.

**Test.** `TestOldDisksWaitForAHolder` with three and four, and `TestWaitThatEndsByReplacementEndsInANewEpoch` and
`TestWaitThatEndsByReplacingDataDisksEndsInANewEpoch`, in `internal/lab/sim`.
Half of the simulator's seeds keep the lower setting.

**Cost.** After a blackout one dead machine stops the group until somebody acts. An empty disk that boots over 15 s late costs an
epoch, and so do four that boot 4 s late. The mark and the status have a new field.
