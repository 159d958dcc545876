# A salvage misjudged two new kinds of key

2027-01-09

**How it showed.** The author of two fixes reread them, before they were released. A salvage's replay gave a request on a lost key another outcome than it had had, and went on.

**Cause.** A trace is made from a key's last change. It took [a key of a lease that had ended](readers-saw-a-large-lease-half-ended.md) for live, and
[a key that was created anew in its place](stale-keys-had-three-rules.md) for created at that put.

**Fix.** While a lease is being swept, the replay stops at a request on a lost key. A put anew leaves no trace. A note on a place is also left out of `export --requests`, where it looked like a put.

**Test.** `TestASalvageDoesNotTakeAnUnsweptKeyForALiveOne`, `TestASalvageDoesNotGuessWhenAKeyWasCreatedAnew` and `TestANoteIsNoWriteToExport`.

**Cost.** Such a replay keeps fewer writes, and its epoch says so.
