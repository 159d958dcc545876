# TimeToLive was wrong after a member was replaced

2027-01-10

**How it showed.** A tester of the core ran `member replace r3 r10` in a group of nine. Then 4 to 7% of the answers were too low, down to 30 s for a lease with 55 s left. No lease ended early.
Under load, `member add` also waited for seconds, because reads named manifest 0 as the one in force.

**Cause.** The limits had a copy of the members. Each read reset it to the founders, and only loading the meta put the present ones there. All reads but a batch's first skip that load, so they took rows of ten claims for rows of nine.

**Fix.** There is no copy. `transaction.members` reads the meta at each use.

**Test.** `TestEachReadOfABatchGoesByThePresentMembers`. Without the fix it fails by the manifest. Its times are right either way, in three variants that we tried, since the misread rows must fall just so.
The tester's own run shows those: with the fix, none of 13,803 answers was too low.

**Cost.** None.
