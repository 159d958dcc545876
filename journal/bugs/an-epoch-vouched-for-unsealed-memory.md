# An epoch's record vouched for memory that nobody had sealed

2027-01-06

**How it showed.** The review of the admitted limits saw a reset go on from one replica's wrong memory, while the epoch's record
called the write that it had spoiled safe.

**Cause.** The record vouched for all that the log bears out. But a state from memory need not be what the log gives.

**Fix.** A reset that goes on from memory vouches for no earlier write, unless a majority has sealed that very state.

**Test.** `TestEpochDoesNotVouchForMemoryThatNobodySealed` in `internal/lab/sim`.

**Cost.** If every log is lost while a write is under way, the record may call writes doubtful that are all there.
