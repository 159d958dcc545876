# A member was listed with a flipped address

2027-01-09

**How it showed.** An independent tester of the clients flipped a bit in a replica's copy of a member's address. MemberList gave the wrong URL for up to a second, until the worker was replaced.

**Cause.** The configuration was checked periodically, and not at that use.

**Fix.** Each list is compared with the first that was made from the same manifest and configuration, and a call that would give another is refused. A worker makes its first as it starts.
After a change of members or an edit, a flip before the next list still goes unseen here.

**Test.** `TestNoMemberIsListedWithAnAddressThatHasRotted`.
