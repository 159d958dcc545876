# Two large lists of revocations ended all revocation

2027-01-07

**How it showed.** An independent tester of the operator's tools had a list of 860 KB, as 20,000 clients leave after `revoke --old`, and ran `cert revoke` in two copies of the directory at once.
From then on every `cert revoke` failed, though the group served, and a thief went on writing. An idle replica used half a core.

**Cause.** A replica merges two lists by keeping both signed parts, here 1.7 MB, and a write holds 1.5 MiB. Only the authority can sign the parts as one list, and it has to read them first. But a
replica answered that read only once the group had stored its list. Meanwhile it tried to store the list at every look.

**Fix.** A replica does not try to store a list that is too large. Asked for its list, it answers with that one after it has read the group's. `cert revoke` then signs all of it as one list, in any copy of the
directory, and that replaces the merged one even if it revokes no more. The command that lost the race still fails, and says to run it again.

Such an answer has more than the group has stored. So it clears no mark of a failed revocation, and `issue`, `renew` and `confirm` count it as no answer, as before.
An earlier program cannot tell, and its `cert list` may then show as revoked a client whose revocation the replicas obey but have not stored. So [upgrade that program first](../../docs/OPERATIONS.md#upgrade).

**Test.** `TestAMergedListThatIsTooLargeToStoreIsReadAndReplaced` and `TestRevocationWorksAfterTwoLargeListsHaveMet`.
