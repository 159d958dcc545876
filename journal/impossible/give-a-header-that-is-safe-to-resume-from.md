# No header of a watch from the past both never falls and is safe to resume from

2027-01-09

**Problem.** Node's etcd3 resumes a watch after the revision in its last header, even that of the watch's creation. If its stream breaks while it is owed history, it skips events in silence.

**How we knew.** In two runs a client reads at revision 10, and then watches from revision 5, which has an event. Both send the same bytes. One client checks that its index never falls, as it is promised, so the creation's header
must say at least 10. The other resumes from that header, and its stream breaks just after it, so the header must say at most 4. No wait changes either number, and both are owed their watch.

**Options.** *Events in the creation's response:* etcd3 drops them. *Events before it:* etcd3 throws an exception. *Refuse such watches by the user agent:* that names gRPC's library for Node, so it would also refuse programs
that resume rightly. It would end every watch that missed an event while it reconnected, and etcd3's election [hangs when its watch is ended](../bugs/a-node-election-hangs-after-a-new-epoch.md). That would stop the skipping, but only by
breaking the promise that a watch can resume. We read these from the client's source, and built none.

**Choice.** The header is etcd's, with which that client skips too. The fix belongs in the client.

**Wrong guesses.** None.

The expected failure is `TestKnownBugAClientThatResumesFromAHeaderSkipsTheHistoryThatItIsOwed`.
