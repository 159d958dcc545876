# Sessions forgot large responses, and a write was applied twice

2027-01-06

**How it showed.** The testers of the clients and of ordinary faults got unknown outcomes from our client with no fault, or from one broken connection
or restart, when replies were large. When a proxy also doubled a message, one add was applied twice.

**Cause.** A session forgot a response of over 2 MiB, any beyond 4 MiB in 32 writes, and its oldest beyond 16 MiB, though the client still waited for
them. The client took "forgotten" for "not executed" if it had sent one copy, and gave the write a new number.

**Fix.** Until it ends, a session forgets no response that its client waits for. Large ones are stored in pieces. A session that is full refuses all but its
oldest write as busy, and the client then reports which writes have ended, so that there is room again. A write whose response could never be kept is
rolled back. After "forgotten" the client gives no new number.

**Test.** `TestLargeRepliesAreRememberedUntilTheyArrive` and `TestAForgottenWriteGetsNoNewNumber` in `client`;
`TestWriteWhoseResponseIsTooLargeToRememberIsRefused` and `TestLargeResponsesMakeNoRowTooLargeToFetch` in `internal/kv`.

**Cost.** A write of our client whose response is over 32 MiB now fails with `ErrTooMuchWork`; the limit was 64 MiB. One client has at most about 16
MiB of writes' responses under way. A reply of over 256 KiB costs one more small write. The store has a new kind of row, and `SessionCloseRequest` two
more fields.
