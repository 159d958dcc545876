# What a client may say about a write, a lease and a lock

These were reasoned out and then tested with injected faults; there are no measurements here.

**Unknown only when it is.** A session makes retries safe, but a reset or an eviction ends it. Failing the
next write of every client after each reset would be honest and useless. So the client tracks each copy that it
sent. If all were refused or turned away, the write starts afresh in a new session; if any may have run, the
caller gets `UnknownOutcomeError`. For the same reason nothing is sent on a stream until the replica has
accepted it. Our first version of that check never refused a stream: it asked a context that the watch hub
cancels a moment later, on another goroutine. A test of the headers caught it.

**A refusal has no checksum.** Ids of calls are scattered over 64 bits, so a flipped bit names no other call.

**A seal is held until it can be judged.** A client shows its seal when it connects, which after a rollback is
just when the replica is still loading. If the replica dropped it then, the client's next reply would
replace the only proof. So the stream keeps the seal until the replica has answered a call.

**Renewals have no session.** A second copy only lengthens a lease, and the client counts from when it asked.

**A renewed lease does not prove a lock.** A reset can lose the lock's key and spare its lease, and the old holder
would renew for ever. So in each new epoch a holder checks its key before it trusts a renewal.

**Waiting out a lossy epoch, once.** No clock says when the epoch opened, so a client counts from when it first saw
it. That alone would make every new process wait a TTL for ever after. The first holder to wait writes the
epoch beside the lock, and later ones skip the wait.

**Since then.** That key, `NAME.epoch`, has no lease. For the lock `a/b` it lies in the queue of the lock `a`, which
took it for a holder and waited for ever. A waiter now looks past such keys. We found this by reading.
