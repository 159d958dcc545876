# A watch's header was ahead of its events, and Node's client skipped them

2027-01-06

**How it showed.** An independent tester of the clients killed a replica while it sent a burst of 10 MB over a slow link to a watch of Node's etcd3. The watch resumed elsewhere, and skipped up to 23 confirmed changes with no error.

**Cause.** That client resumes after the revision in its last header, and not after its last event. A burst is sent in responses of 1 MiB, and all had the replica's latest revision in their headers.
etcd gives a watch that is up to date each revision with its own header.

**Fix.** In etcd's API a response with events now has the revision up to which its watch has been sent everything, unless the stream's header is already higher. The responses of a stream's watches
leave in the order of those revisions. On one machine the tester's case then skipped nothing in 8 runs. Without the fix it skipped in 3 of 8.

Such a client can still skip events if its stream breaks while a watch is owed history: after it resumed or started in the past, or fell behind another watch of its stream. So too if a watch was created or cancelled on that stream during the burst.
A creation's header has the latest revision, as in etcd, where the tester saw the same client skip events too. A lower one would be an index that falls, so we know of no fix.

**Test.** `TestHeadersOfABurstAreNotAheadOfTheirEventsAndNeverFall` and `TestHeadersOfAWatchFromThePastDoNotFall`. For what is left, `TestKnownBugAClientThatResumesFromAHeaderSkipsTheHistoryThatItIsOwed`.
