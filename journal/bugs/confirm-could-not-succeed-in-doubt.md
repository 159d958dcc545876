# `cert confirm` could not succeed while the group was in doubt

2027-01-06

**How it showed.** An independent tester of the operator's tools stole a replica and restarted the other machines, which then waited for it. They had
the list among their keys and refused the thief, but `cert confirm` failed until the replica had been replaced. The guide has those steps the other way round.

**Cause.** A replica answered only once the group had stored the list. What shuts a thief out for good is the list in the credentials, and that needs no group.

**Fix.** `confirm` says in its request that this is enough. A replica that obeys the list and has it installed then answers, though the group cannot store it.
To revoke a client still needs the group.

**Test.** `TestAStolenReplicaIsShutOutWhileTheGroupIsInDoubt`.
