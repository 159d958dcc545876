# A numbered write passed the fence of a released lock

2027-01-09

**How it showed.** As an expected failure. A restore brought back the key of a lock that had been released, and a write with `Once` passed `Lock.Held`.

**Cause.** The client turns the fence of an ended hold into a contradiction. It could not in a numbered write, whose repeat must be the same request.

**Fix.** The producer's part of the request, which a repeat may change, names the released keys. Every comparison of one fails. A repeat of a write that had applied still gets its first result.

**Test.** `TestANumberedWriteFailsTheFenceOfAReleasedLockAfterARestore`.

**Cost.** Format 6.
