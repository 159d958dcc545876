# An audited write was sent again for a client that had left

2027-01-09

**How it showed.** An independent tester of clients paused a replica while a stock client's put to an audited key was under way. The client hung up, and put another
value elsewhere. When the replica woke, the first value overwrote the second, in 10 of 10 tries.

**Cause.** The group turns down a write to an audited key, and the replica sends it again with a label. That copy did not name its client, so the batcher did not ask whether the client still waited.

**Fix.** It does. The first copy changed nothing, so a refusal is true. Nothing else sends a write again.

**Test.** `TestAnAuditedWriteIsNotSentAgainOnceItsClientHasLeft`. The tester's case now gives 0 of 10.
