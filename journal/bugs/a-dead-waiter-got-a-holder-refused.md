# A dead waiter got a holder refused

2027-01-09

**How it showed.** In a review of the promise that a holder which calls again keeps its lock. After a harmless blackout it was refused if the next in line was dead with a longer TTL, or slow to reconnect.

**Cause.** The next key had 6 s in which to show that it waits.

**Fix.** It has until its lease would have run out unrenewed, for a TTL of up to five minutes. Waiting is safe, since the holder is not answered meanwhile. A key that is renewed and stays silent [may be the holder's](../impossible/know-who-held-a-lock-in-lost-writes.md), and still gets the call refused.

**Test.** `TestHolderThatCallsAgainOutwaitsAWaiterThatIsDeadOrSlowToReturn`. `TestKeyThatAResetLeftAheadOfOthersGoesToTheBack` now renews its silent key, and outlasts its TTL.

**Cost.** A refusal comes later.
