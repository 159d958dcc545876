# A compaction ended an election's Observe

2027-01-07

**How it showed.** An independent tester of the clients let 100 candidates join an election at once, and then compacted. Observe ended with
`required revision has been compacted`, 6 times of 6. etcd's went on. No wrong leader was reported.

**Cause.** For each event in the queue, Observe read the front at that event's revision. So it fell behind any burst, and then asked for a revision that had gone.

**Fix.** While there is a leader, it reads only for events on the leader's key, since no other can change the front. All that it sends still comes from such a read.
The tester's case passed 18 times of 18. Since 2027-01-09, a proclamation whose revision is gone is sent from its event (`TestObserverHearsAProclamationThatACompactionOvertook`).

**What is left.** The same error comes if the compaction overtakes a change of leader that the observer has yet to be sent. To go on from the
present would skip those in silence. To keep the whole queue from the events would mend it, but is a copy of unbounded size that needs guarding against damage. That was not tried.

**Test.** `TestObserverOutlivesACompactionAfterCandidatesHaveJoined`. `TestKnownBugACompactionEndsAnObserverThatIsBehindAChangeOfLeader` is expected to fail.
