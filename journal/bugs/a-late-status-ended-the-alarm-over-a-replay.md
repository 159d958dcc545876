# A late status ended the alarm over a replay

2027-01-06

**How it showed.** The simulator's stories were run on 300 seeds, and `TestReplayThatUndoesASealedStateOpensAnEpoch` failed on seed 71. A majority had answered from a wrong state, a replay took that back, and no
epoch announced it. It needs the same corruption on a majority, and has not been shown on real processes.

**Cause.** A replica drops [its evidence](a-replay-undid-a-confirmed-write.md) if a majority is past the entry with no alarm. But a peer's confirmation can arrive before the status that has its alarm. So one replica
took two alarmed peers for content, and dropped its own alarm. Each of the others then saw a content majority.

**Fix.** A peer counts as content only once it has sent another confirmation, and a status that was made after it was seen past the entry.

**Test.** `TestAlarmOverAReplayOutlastsALateStatus`, which holds such statuses back, fails on each seed without the fix.

**Cost.** A replica that is alone with such evidence answers 150 ms later, or a round trip.
