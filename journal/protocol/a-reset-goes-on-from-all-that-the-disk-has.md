# A reset goes on from all that the disk has

2027-01-08

**Problem.** Two resets lost writes that were whole on every disk. If states still differed after three replays, the epoch
went on from the candidate's memory, which was as likely to be wrong as any. And a salvage stopped its replay at an earlier
epoch's first entry, so a chunk that was lost just after an epoch cost all of that epoch's writes.

**How we knew.** Both were known bugs with tests. The second would have become far more likely, since [every roll call
opens an epoch](every-roll-call-opens-an-epoch.md), and a power cut is when chunks get lost.

**Options.** For the first: go on from memory, or from the log. For the second: stop at the entry; apply it as a salvage,
which would rewrite a record that clients have read; or replay it as it first ran.

**Choice.** Memory is used only if it goes further than the log, or the log is lost. An earlier epoch's entry is replayed
like any other, and writes the same record. The replay still stops at an entry that was itself a salvage, or that ended a
restore or repaired the state, since those go through every key.

**Wrong guesses.** That leaving memory out was enough. The replicas had used up their three replays, so they kept their
wrong states, and reset followed reset (mutant `c8`). Each epoch now counts replays afresh.

That a replay which stops needs no care. The log now goes past the earlier epoch, so the salvage's entry vouches for a
later seal. If the replay stops before that epoch, its record is never written, and the state may end in writes that the
record had put in doubt. The salvage would have vouched for them. So a lossy epoch that the replay misses still lowers what
the salvage vouches for (mutant `ca`).

## Evidence and cost

The random replays in `kv/traces_test.go` have 400 more seeds, in which a roll call or a reset comes before one entry in
six. Each replayed record must equal the first byte for byte, and each key that the salvage keeps must be true. They found
nothing.

Memory that stays wrong now costs further epochs, and no write. If replicas replayed one log to different states for good,
as by a bug, the group would not converge, where it used to settle on one of those states and announce a loss.
