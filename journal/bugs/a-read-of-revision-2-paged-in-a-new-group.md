# A read of revision 2 paged an operator in a new group

2027-01-09

**How it showed.** An independent tester of the core read at revision 2 in a new group that had no tickets. `KeelhaulLostWrite` fired, with no fault.

**Cause.** Such a group [begins with a roll call's epoch](the-first-epoch-can-open-twice.md), whose gap has every revision of epoch 1. Its disks cannot show that it never served in that epoch.

**Fix.** `join` notes beside a founder's keys that no host has a majority of the seats. Such a group cannot have had a majority of tickets, so a revision below 2^32 counts as no loss there. The read is still refused. A group on one host, or one that `join` did not install, still pages: it may have served in epoch 1.

**Test.** `TestOnlyAFounderOfAGroupOnSeveralHostsNotesThat` and `TestARevisionOfEpochOneShowsNoLossInAGroupThatWasFoundedApart`.

**Cost.** If the hosts are all names of `init`'s machine, and the replicas run as its user, they can serve in epoch 1 after all. A loss of that epoch then pages only by `KeelhaulRolledBack`.
