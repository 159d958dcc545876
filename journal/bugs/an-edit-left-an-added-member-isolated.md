# An edit of every configuration left an added member isolated

2027-01-10

**How it showed.** A tester of the operator's tools moved a member from `member add` by the manual's `sed`. It stayed isolated, and nothing said why.

**Cause.** The configurations that were written before it joined have no entry for it, so the edit passed them by, and those replicas went by the manifest's address.

**Fix.** `cert renew`, which is the next step of a move, refuses while such a configuration is in the directory, and names the entry to copy and the replicas that lack it.

**Test.** `TestAMoveOfAnAddedMemberThatOthersWouldMissIsRefused`.

**Cost.** None. An edit of the peer port alone needs no renewal, and is still not noticed.
