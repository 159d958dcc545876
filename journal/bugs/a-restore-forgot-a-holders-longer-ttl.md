# A restore forgot a holder's longer TTL

2027-01-09

**How it showed.** It was an expected failure. After a restore, a lock's next holder waited for its own TTL, and a forgotten holder with a longer one worked on.

**Cause.** We took the TTL to be lost with the holder. But a restore still has the state that it replaces.

**Fix.** It notes, for each lock, the longest TTL of the places that it drops. The next holder waits that out. Only an hour counts, since no operator can cut the wait short.
[Other epochs cannot know](../impossible/know-who-held-a-lock-in-lost-writes.md).

**Test.** `TestLockWaitsOutTheLongerTTLOfAHolderThatARestoreForgot`, and one like it for the Go client.

**Cost.** Format 5. A restore looks once at each key that has a lease.
