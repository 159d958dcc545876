# Lock said "not executed" after it had joined the queue

2027-01-06

**How it showed.** The tester of the API called Lock beside large reads. It answered `there is no connection available`,
which says that nothing was executed. Its key was in the queue, and later held the lock.

**Cause.** The read that follows the join was refused, and its error was passed on.

**Fix.** A call that has joined repeats refused steps for as long as the replica serves. If it has to end, it tries to
leave, and says "request timed out".

**Test.** `TestLockThatHasJoinedNeverSaysNotExecuted`.

**Cost.** When its replica stops serving, a waiting call now gets etcd's timeout instead of a reason.
