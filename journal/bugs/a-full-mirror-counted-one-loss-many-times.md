# A full mirror counted one loss many times

2027-01-10

**How it showed.** A tester of the operator's tools restored a group while its mirror's disk was full. In 10 s the mirror logged 66 losses, and made as many empty folders.

**Cause.** It accounted for the gap at each try, until a piece had been stored.

**Fix.** It does so once for each epoch.

**Test.** `TestALossOnAFullDiskCountsOnce`.

**Cost.** None.
