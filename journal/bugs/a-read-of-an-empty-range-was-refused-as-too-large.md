# A read of an empty range was refused as too large

2027-01-10

**How it showed.** A tester of [deletions in slices](../speed/delete-a-large-range-in-slices.md) found it in the code, and showed it under lowered limits.
Just after a large deletion, a client with prefixes that listed the range was told to narrow it or set a limit. No client repeats such a call, and a limit does not help.

**Cause.** A read pays for each unswept key that it passes over, and such a client has a sixteenth of the work of another.

**Fix.** A read that has met an unswept key and runs out of work is refused as busy, as it is on a cold store. A transaction that also writes is still refused as too large, since to change that would change what a log replays to.

**Test.** `TestAReadThatPassesOverTooManyUnsweptKeysMayBeRepeated`.
