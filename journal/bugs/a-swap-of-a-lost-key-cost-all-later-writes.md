# A swap of a lost key cost all later writes

2027-01-06

**How it showed.** It was left over from [the fix for blind puts](a-put-into-a-lost-chunk-cost-all-later-writes.md). With one chunk lost on every replica, the replay
stopped at the first comparison, add or deletion in its range, so a group whose clients compare and set went back nearly to its checkpoint.

**Cause.** The replay took every key in a lost range for unknown, though much about them survives in other chunks.

**Fix.** It now uses what survives (`kv/traces.go`).

- The history has the last change of each key that was written lately. That says whether the key is live, and gives its revisions and its version. So it decides a
  deletion, and a comparison of anything but the value or the lease. It counts only if no later page is lost, and only within the epoch, since a restore leaves no history.
- A tombstone shows that a key is not live, and a lease's list that it is. The totals say how many keys are lost. If the history accounts for all, no other key is live.
- A key that the replay has written is known from then on, for adds and comparisons too.
- A read of a lost key, and its deletion beside another change, do the same to all other keys whatever they find. So does a lost page of history.

The totals also bound the size of a lost record, so the worst case that is charged for it is now a few KiB and not 1.5 MiB. Every kept key still has its true revision.

**What is left, and why no fix is possible.** Take two checkpoints that differ only in one value, "7" or "x", and a log with an add to that key and then a put to another.
Once that chunk is lost, the same is left of both. In the first the add took a revision and the put the next; in the second the add was refused. So whichever revision
a salvage gives the put is one that it never had in one of the two. The same holds for a comparison of a lost value or lease, for any comparison or deletion of a key that has left no
trace, for a deletion of a range, whose cost is unknown, and for a lost lease, session or account. With a transaction, even what was written is unknown. The replay stops
there. It also stops where the lost bytes may have decided: near a limit, at a request that fails or names a revision, and at a grant that draws its id from the hash of the results.
Those tests are by bounds, so a stop can be needless in a single case. The later writes are set aside for `keelhaul export`.

**What we tried beyond that.** We built a replay that skips a request if all that it could write is in lost ranges, counts revisions as an interval, and has the reset give the later keys new ones.
In 8,000 random replays all values that it kept were of one true state. We did not keep it. Those keys had revisions that no write was ever confirmed with, which the judges of `torture` and of
`test/witness` rightly call made up, and which a lock's token and every cached guard rely on. The record could vouch for none of those writes, so an operator would apply their adds again.
And it stopped anyway at the second swap of any one key. To log each outcome would only help the logs that are written after a change of format.

**Test.** `TestAWriteThatReadsALostChunkCostsNoLaterWritesToOtherKeys`, `TestOnlyThePresentEpochLeavesTraces`, and `TestReplayThatGoesByTracesGivesEveryRequestItsTrueOutcome`, which compares
random replays with their originals. [Format 6](an-add-to-a-lost-value-cost-all-later-writes.md) decides some of what was left.

**Cost.** A replay on a salvaged state begins with one scan of the keys and the history, which took 0.7 s for 545 MiB in four million keys on one busy machine. No format changes, but the earlier program replays such a state to another root. If a salvage falls
into a rolling upgrade, the replicas of the smaller party must fetch the next checkpoint: three replicas on one machine then healed in 3 to 9 s, and not in 2. If neither party is a majority of the seats, [the group waits until one is](a-salvage-during-an-upgrade-can-wait-for-the-upgrade.md).
