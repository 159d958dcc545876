# An add to a lost value cost all later writes

2027-01-09

**How it showed.** It was left over from [the fix for swaps](a-swap-of-a-lost-key-cost-all-later-writes.md). With every copy of a counter's chunk destroyed, and one add to it in the log, a reset gave up all 300 later puts to other keys.

**Cause.** The log has requests and not their outcomes. Whether the add took a revision turned on the lost value, and so did every later revision.

**Fix.** Each entry now names the sealed index of an earlier one. A replay that meets an add, a comparison or a deletion which it cannot decide waits for the next such index,
and tries the entries up to it with every choice of outcomes (`kv/trials.go`). One choice is the true one. So if no trial stops, and just one reaches that index, the replay goes on with it. A counter's value stays lost.

To log the outcomes themselves would decide more. But they are known only after the entry is stored, so each would take another write, on one replica's word. A majority has signed the index.

**What is left.** The replay still stops if two choices reach the index, as when both branches of a transaction write. It stops at over eight questions between two sealed indexes, as a busy counter has, and after some seconds of trials in all.
So it does, as before, at a deletion of a lost range, a lost lease or session, a numbered write or an audited add on a lost key, and at most later requests that fail, name a revision or draw a lease's id.
Nothing is replayed if the lost chunk has the totals and the index.
Only a log of each entry's changes would end all of that, and would write every value twice. That has not been tried, and nor has a replay of both of two damaged checkpoints.

**Test.** `TestAWriteThatTurnsOnALostValueCostsNoLaterWritesToOtherKeys`, `TestTrialsAreBounded`, `TestAnAddToALostValueCostsNoLaterPuts`, and `TestReplayThatGoesByTrialsGivesEveryRequestItsTrueOutcome`, which once ran 6,000 seeds.
On three processes, with 30 adds and 30 swaps and 30 kB destroyed, 12 runs of 15 kept all 300 puts with their revisions. Three kept none. We have the logs of two, where the damage had reached the totals too.
`TestKnownBugAChoiceOfWritesByALostValueCostsLaterWritesToOtherKeys` and `TestKnownBugAPutOverALostKeyLooksLikeItsCreation` show what is left.

**Cost.** About 10 bytes in each entry, which needs format 6, and one more check of a seal by its leader. A log of an earlier format replays as it did.

**One bit for each request,** weighed on 2027-01-10 and not built. A later entry could say which branch each transaction took. That would end the case of the expected failure, but only its leader would vouch for the bits.
A seal covers the root, which no replay with a lost chunk can reach again, so a wrong bit would go unchecked, and the reset would keep a state that never was. Today it keeps only what a majority's sealed index proves.
To seal the bits would lengthen every confirmation and change the wire, the mark and the seals that clients keep. And the last entries, which no later one describes, would stop the replay as before.
