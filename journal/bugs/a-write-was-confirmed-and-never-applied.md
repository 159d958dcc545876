# A write was confirmed and never applied

2027-01-06

**How it showed.** The review of memory flipped one bit beside a write that waited in a replica's queue. `keelhaul add` exited 0, and no replica had
the key.

**Cause.** A request's author travels outside its checksum. The flip turned it into the mark of a replica's vote for settings, and such a vote was
answered with an empty success.

**Fix.** Votes for settings and claims of the leases' ages are answered with `ERROR_CHECKSUM`, which no replica waits for, and which makes a client
retry. Every other corrupt author already failed its check bits.

**Test.** `TestWriteWhoseAuthorIsCorruptIsNotConfirmed`.

**Cost.** Those responses are hashed into the state, so a log replays to other roots than before. That is part of format 2.
