# After a blackout, a client that polled for a lock had no place in its queue

2027-01-09

**How it showed.** An independent tester of the clients called the HTTP API's `lock` just after a blackout, and got `held: false`. A later caller got the lock first.

**Cause.** A call waited out the loss before it joined, so that one which is given up leaves no key. A polling call is promised the opposite.

**Fix.** It joins at once, and waits at the head.

**Test.** `TestLockKeepsThePlaceOfAClientThatPollsInAGrace`.

**Since then.** That key [made an observer name a waiter](an-observer-named-a-waiter-beside-the-holder.md). A call now joins at once only behind another key.
The test is the expected failure `TestKnownBugThoseWhoFindAQueueEmptyDuringTheGraceHaveNoOrder`.
