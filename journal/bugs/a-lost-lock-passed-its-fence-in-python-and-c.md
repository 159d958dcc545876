# A lost lock passed its fence in Python and C

2027-01-09

**How it showed.** It was a listed fault, which an independent tester of locks had shown in Go. A restore brought back the key of a hold that was over, and its fenced writes applied again.

**Cause.** The fence asks only whether the key is the first of its queue.

**Fix.** A hold that is over sends the token 1, which no key has. The group still judges the write, so a numbered one that has applied is known as a duplicate.

**Test.** `TestALostLockFailsItsFenceThoughARestoreBringsItsKeyBack`.

**Cost.** A write in the last twentieth of a lapsed lock's TTL is now refused too.
