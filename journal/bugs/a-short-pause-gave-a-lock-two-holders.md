# A pause of 0.3 s gave a lock two holders

2027-01-09

**How it showed.** An independent tester of clients' records sent the delete of clientv3's mutex to a paused replica, hung up, unlocked elsewhere, and locked again.
The replica woke and ran the old delete, and a rival got the lock: 30 times of 30.

**Cause.** [The wait after a pause](a-replica-that-woke-ran-writes-that-were-given-up.md) went by timers. It missed a pause of under 0.5 s, [a third pause](the-wait-after-a-pause-held-writes-too-long.md),
and any write that was in the batcher's queue, or held for a look at the revocations, when the pause began.

**Fix.** The detector of pauses is gone, and two rules replace it.

1. The batcher asks about each write's client as it cuts the batch, which is the last moment for a refusal. For JSON the kernel says whether the client has hung up. A gRPC client cancels inside the stream,
   so its write waits until the socket is empty, or was read to its end within the last 50 ms. A call whose deadline has passed is refused too.
2. A delete of one key that ends as a mutex's does first reads the key, and then deletes only what was created at that revision. So does an Unlock of the bare `NAME/LEASE`.
   By the first rule the client still waited after that read, so the hold is the one that it meant. No pause or partition after the cut can make it end a later hold.

**Test.** `TestWritesThatWereGivenUpDuringAShortPauseAreNotRun`, on real processes; `TestOnlyWritesWhoseClientsStillWaitGetIntoABatch`, `TestAWriteKnowsOfItsClientsLeavingBeforeThatIsRead` and
`TestAnUnlockOfABareKeyThatTheGroupAppliesLateEndsNoLaterHold`.

**Cost.** One system call for each write in JSON, and for each in gRPC that has queued for over 50 ms. One more read for a delete of a key that ends in a slash and 11 to 16 hexadecimal digits.
A JSON client that closes its sending half and waits is taken to have left, as by etcd. No write waits 0.25 s after a pause any more.
In five runs each, `BenchmarkCallsOfAController/compare-and-set` went from 80.8 µs (80.4 to 84.5) to 83.2 (76.4 to 85.1). JSON was not timed.
A connection that is never read to its end gets no write run: beside 32 reads of 100 KB each, a second tester's puts took 6 s, and had taken under 1. Counting the unread bytes might mend that, and was not tried.

**What is left.** A request, or the news of its client's leaving, that the network or a proxy delays. And a write other than those unlocks can be applied late once its batch has been cut: its outcome is unknown, as it always was.
