# Watches that resumed in turn each read the history

2027-01-06

**How it showed.** An independent tester of the clients broke a stock client's connection after 300,000 writes to other keys. Its 2,000 quiet watches took 30 s
to come back, where etcd's took 2. Of 5,000, half were still silent after 90 s. No event was lost.

**Cause.** clientv3 asks for a watch only once the last has been created, and a quiet watch resumes from its last event. So each had a read of the whole history to
itself, and the next one's creation, which is a read by a majority, waited behind that in the state machine.

**Fix.** From the ninth in a row, the watches that start before their stream did are gathered for a second, or until no more come, and share their reads. On one
overloaded machine, with three replicas, 2,000 came back in 9.6 s. Without the fix 1,383 had after 100 s. Each was run once.

A first try gathered the watches that were over 8,192 revisions behind. It missed that case, whose writes came in 3,000 transactions.

The fix as it first landed held up a request for progress for as long as a stream kept opening watches from an old revision, as an independent tester found. And after eight,
each such watch waited 0.2 s, even alone. Now none waits while progress is asked for, and a row ends with a cancellation, a quiet second or a wait that nobody joined.

Each creation still takes a round trip to a majority, so 1,000 take 15 s where that is 15 ms. We see no way around it. The reply to a creation has an index, which
may not be below any that its client has seen, at any replica, before it asked. The request does not say what the client has seen, and the next is not sent
before that reply, so they cannot share a read.

**Test.** `TestWatchesThatResumeInTurnShareTheirReads`, `TestProgressComesOnRequestWhileWatchesAreGathered` and `TestOnlyManyWatchesFromBeforeTheirStreamAreGathered`. For what is left,
`TestKnownBugWatchesThatResumeInTurnEachWaitForTheGroup`.

**Cost.** A watch that is gathered gets its first events up to 0.2 s later, or 1.1 s if more keep coming.
