# A replay took twice the bound on memory

2027-01-06

**How it showed.** The tester of ordinary faults restarted a replica after 28 transactions of 1 MB and 1.5 s each. With no client it took 1,214 to
1,367 MiB, against a bound of about 603.

**Cause.** Whenever the state machine had applied nothing for 0.4 s, the node took its mail for lost, read the whole window from disk and sent it
again. Behind a slow entry the copies piled up.

**Fix.** That time counts only while the state machine reports without progress. A busy one reports nothing.

**Test.** `TestEntryIsNotSentAgainWhileItIsBeingApplied`.
