# The client calls a write's outcome unknown only if a copy may have run

2027-01-04

**Problem.** A session makes retries safe, but a reset or an eviction ends the session. The client must then decide what
it may tell its caller about a write, a lease and a lock.

**How we knew.** These rules were reasoned out, and then tested with injected faults. There are no measurements.

**Options.** (1) Fail the next write of every client after each reset. That would be honest and useless. (2) Track each
copy of a write that the client sent.

**Choice.** The second. If every copy was refused or turned away, the write starts afresh in a new session. If any copy
may have run, the caller gets `UnknownOutcomeError`. For the same reason nothing is sent on a stream until the replica
has accepted the stream.

**Wrong guesses.** Our first check of that acceptance never refused a stream: it asked a context that the watch broker
cancels a moment later, on another goroutine. A test of the headers caught it. And the key that records a wait (below)
could block another lock.

## The other rules

**A refusal has no checksum.** The ids of calls are scattered over 64 bits, so an id with a flipped bit names no other
call.

**A seal is held until it can be checked.** A client shows its seal when it connects, which after a rollback is just
when the replica is still loading. If the replica dropped the seal then, the client's next reply would replace the only
proof of the rollback. So the stream keeps the seal until the replica has answered a call.

**Renewals have no session.** A second copy only lengthens a lease, and the client counts the lease's time from when it
asked.

**A renewed lease does not prove a lock.** A reset can lose the lock's key and spare its lease, and the old holder would
renew for ever. So in each new epoch a holder checks its key before it trusts a renewal.

**A new holder waits out a lossy epoch, once.** No clock says when the epoch opened, so a client counts from when it
first saw the epoch. That alone would make every new process wait a TTL, for ever after. So the first holder to wait
writes the epoch in a key beside the lock, and later holders skip the wait.

**Since then.** That key, `NAME.epoch`, has no lease. For the lock `a/b` it lies in the queue of the lock `a`, which
took it for a holder and waited for ever. A waiter now skips such keys. We found this by reading.
