# A mirror has no sum over its values

2027-01-10

**Problem.** A restore checks each piece against the group's checksum, that the pieces' cursors meet, and that the result has the group's count and size. So a bug that left a change of the same size out of a piece would pass.

**How we knew.** By reading. No such loss has been seen.

**Options.**

1. The group keeps a sum over all pairs, and gives it with each cut. Each write must then hash its value once more, and the one that it replaces. A slice of a large deletion must read values that it now skips, and an upgrade must read the whole state in the log's order.
   The sum is state, so salvage and every reset must mend it. A mistake in any of those would make every later cut look damaged, and refuse the restore that a disaster needs.
2. The group gives its tree's root. That is keyed, and covers history and sessions, which a mirror lacks.
3. The mirror compares each base with the cuts before it. That needs a hash for each key in its memory, and finds a fault only when the new base has mended it.

**Choice.** None of them. The fault would be a bug in the reading of history, and tests look for that directly: every restore in the mirror's seeds is compared, value by value, with a backup of the same instant. [8,203 of them](../testing/cut-a-mirrors-power-at-any-change.md) agreed.
A corruption of memory is caught before that, since a replica runs each read twice. Each base also ends any such error, at least once a day.

**Wrong guesses.** That option 3 would protect the last cut, which is the one that a takeover uses.

A second reader noted that `mirror check` could do option 3 with no cost to the mirror's memory. That would show such a bug on real data, and is not built.
