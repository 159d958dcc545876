# Large responses evicted the small sessions of other clients

2027-01-06

**How it showed.** The tester of the fix for [forgotten responses](sessions-forgot-large-responses.md) had nine clients each send one transaction that
returned 20 MB, while the link of 20 others stalled and broke. All 20 got unknown outcomes for plain adds.

**Cause.** Since that fix, large responses are kept, and together they passed the 128 MiB that sessions may hold. Eviction went by age alone, so it
ended small sessions that freed nothing.

**Fix.** When it is bytes that are short, eviction passes over sessions that hold under half of the mean and under 64 KiB.

The senders of the large writes can still evict each other. To refuse their writes instead would let the responses of clients that have died block
large writes for ever, since sessions have no clock. That needs sessions that expire.

**Test.** `TestLargeResponsesEvictNoSmallSession`, and for what is left `TestKnownBugLargeResponsesOfManyClientsEvictEachOther`, in `internal/kv`.

**Cost.** Small sessions that were abandoned can keep up to half of that memory, until their number evicts them.
