# Two large lists of revocations ended all revocation

2027-01-07

**How it showed.** An independent tester of the operator's tools had a list of 860 KB, as 20,000 clients leave after `revoke --old`, and ran `cert revoke` in two copies of the directory at once.
From then on every `cert revoke` failed, though the group served, and a thief went on writing. An idle replica used half a core.

**Cause.** A replica merges two lists by keeping both signed parts, here 1.7 MB, and a write holds 1.5 MiB. Only the authority can sign the parts as one list, and it has to read them first. But a
replica answered that read only once the group had stored its list. Meanwhile it tried to store the list at every look.

**Fix.** A replica does not try to store a list that is too large. Asked for its list, it answers with that one after it has read the group's. `cert revoke` then signs all of it as one list, in any copy of the
directory, and that replaces the merged one even if it revokes no more. The command that lost the race still fails, and says to run it again.

Such an answer has more than the group has stored. So it clears no mark of a failed revocation, and a copy that learns a revocation from it marks that one too. An `issue` or `renew` that gets no other answer fails, if that one revokes more of its name than the copy knew.
Those last two rules came from an independent tester of the fix. Without them a copy could issue a certificate that a third copy's `revoke` missed, or one that was revoked already.
A further tester found two faults in their first form. It synced each mark, so a copy that lacked 20,000 lines took 138 s to revoke. And it refused every name, for good if the list was also full.

**Test.** `TestAMergedListThatIsTooLargeToStoreIsReadAndReplaced` and `TestRevocationWorksAfterTwoLargeListsHaveMet`.

**Still open.** An earlier `cert` program takes such an answer for the group's list. It can then issue a certificate that another copy's `revoke` misses, although that says "Revoked"; a second `revoke` withdraws it. The same tester
showed that with real programs, and `TestKnownBugAnEarlierProgramIssuesACertificateThatARevocationMisses` plays the earlier program's part. [Upgrade that program first](../../docs/OPERATIONS.md#upgrade), as the procedure says. We keep the fix, since the old bug stopped all revocation.

**Since then.** No earlier program runs beside [format 3](../storage/format-2-opens-in-place.md), so the expected failure is gone.
