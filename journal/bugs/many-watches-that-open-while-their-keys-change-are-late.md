# Many watches that open while their keys change are late

2027-01-06

**How it showed.** An independent tester of the promises had one Go client open 20,000 watches while their keys were being changed. In one run of three, on an overloaded machine, 180 had no event and no error after 40 s. None had a wrong one.

**Cause.** We opened 20,000 that were each owed three of 60,000 changes, with the client and three replicas on one busy core. The last heard its first after 17 to 28 s.
Each of this client's watches is a stream, and the broker walks over all streams under its mutex: to plan each read of history, and four times at every poll, ten times a second.
In a profile such walks took about 40% of the replica's processor time, and taking events 7%. Meanwhile 15,000 streams waited to take theirs,
since [only eight of one client's](opening-many-watch-streams-held-up-other-clients-events.md) queue for the mutex at a time. A page is kept for 5 s, so some were read again.

**Fix.** None. It takes lists of the streams that have work, which is new state that corruption could make a watch miss. More places at the mutex would hold up other clients again.

**Test.** `TestKnownBugManyStreamsThatAreOwedHistoryWaitForTheMutex`, which is expected to fail on a busy machine, and only reports its result.

*Since then.* A read for many watchers [gets more effort](reads-of-history-took-over-a-slow-replica.md), so there are fewer to plan: `TestReadsOfHistoryAreLongForManyWatchers`. The walks at each poll remain.
