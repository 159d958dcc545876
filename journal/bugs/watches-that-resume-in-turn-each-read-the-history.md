# Watches that resume in turn each read the history

2027-01-06

**How it showed.** An independent tester of the clients broke a stock client's connection after 300,000 writes to other keys. Its 2,000 quiet watches took 30 s
to come back, where etcd's took 2. Of 5,000, half were still silent after 90 s. No event was lost.

**Cause.** clientv3 asks for a watch only once the last has been created, and a quiet watch resumes from its last event. So each had a read of the whole history to
itself, and the next one's creation, which is a read by a majority, waited behind that in the state machine.

**Fix.** None. We had the watches that start before their stream did gathered for a second, to share their reads. On one overloaded machine 2,000 then came back in 9.6 s, where 1,383 had after 100 s.
Independent testers of that found three faults, and we undid it:

- Node's etcd3 resumes from the header of a creation, so it skips what it was owed if its stream breaks again. Gathering made that window 290 ms, from 2, and 192 of 200 watches skipped a put.
- A request for progress waited for as long as watches kept coming. Mending that gave back most of the gain for clients that ask for progress or cancel watches.
- Any client could keep a watcher behind, and [its events were not charged](a-queue-that-waited-for-history-was-not-charged.md).

Besides, each creation takes a round trip to a majority, so 1,000 take 15 s where that is 15 ms. We see no way around it. The reply to a creation has an index, which
may not be below any that its client has seen, at any replica, before it asked. The request does not say what the client has seen, and the next is not sent
before that reply, so they cannot share a read.

**Test.** `TestKnownBugWatchesThatResumeInTurnEachWaitForTheGroup`, which is expected to fail.

**One barrier for a stream's resumed watches** was weighed on 2027-01-10. The later creations would be answered with the index of the first one's read, some seconds old. A client that has meanwhile seen a higher one at another replica would see its index fall, which is a promise.
And Node's etcd3 resumes from that header. So it would trade a delay that loses nothing for a wrong answer, and was not built.
