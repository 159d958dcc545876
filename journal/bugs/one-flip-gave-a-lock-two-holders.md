# One flip gave a lock two holders

2027-01-06

**How it showed.** The review of the admitted limits, and the review of memory, each flipped one bit in the name that a
replica kept for a waiting Lock. When the waiter's predecessor left, it was given the lock while the holder still had
it.

**Cause.** The call kept its name, lease and revision unchecked for the whole wait. It looked for older keys under the
wrong name, and found none.

**Fix.** All that a waiting call knows is a `place` with a checksum, which is checked after each use and before the
answer. A damaged call ends with "request timed out", and a retry keeps its place in the queue. Observe checks its name
likewise.

**Test.** `TestWaiterWithADamagedNameDoesNotGetTheLock`.
