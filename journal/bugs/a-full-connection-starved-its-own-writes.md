# A full connection starved its own writes

2027-01-09

**How it showed.** An independent tester had eight stock clients each keep 32 reads of 100 KB keys in flight. A small put on such a connection lasted as long as the load, 6 s.

**Cause.** A write runs only if all that its client had sent until 50 ms ago has been read, since that may cancel it. Only a read that emptied the socket counted, and none did.

**Fix.** While a write waits, the loop asks the kernel how much is unread, and reads that much with priority (`rpc/presence.go`). The news is dated from before the question, so the rule is as strict as before.
A machine that cannot read one socket's backlog in 50 ms still refuses the write.

**Test.** `TestAWriteIsHeardThoughItsConnectionStaysFull`. In the tester's case the longest put takes 0.4 s, as it did before the rule.

**Cost.** The median of those puts is 180 ms, and was 70 ms without the rule.
