# A large write stayed with a paused replica

2027-01-09

**How it showed.** An independent tester of the clients saw a numbered write of 600 KB in Python wait out its 10 s at a paused replica. The C client had the same rule.

**Cause.** An attempt is allowed the time that it would take on a thin link.

**Fix.** A small read goes first, and leaves a silent replica within a second. We did not shorten the allowance, since thin links need it. A replica that stops between the two still costs that call, and its repeat goes elsewhere.

**Test.** `TestALargeNumberedWriteLeavesASilentReplica`, in every language.

**Cost.** A round trip for each numbered write of over 48 KB or so.
