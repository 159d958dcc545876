# A write that its fence refused used up its sequence

2027-01-09

**How it showed.** An independent tester of the clients paused a Python controller for longer than its lock. Its add was refused as `fenced`, `last_sequence` counted it, and ten readings became nine.

**Cause.** A fence is a transaction's comparison, and a comparison that fails uses the sequence. A repeat under a new hold was also another request, and so refused.

**Fix.** The HTTP API marks such a transaction as fenced. The state machine then keeps nothing if the fence fails, and leaves the fence out of the checksum by which it knows a repeat.
Go's `If(lock.Held())` is an ordinary transaction, which reports `Succeeded` and no refusal, so it still uses its sequence.

**Test.** `TestAFenceThatFailsLeavesTheSequenceUnused`.
