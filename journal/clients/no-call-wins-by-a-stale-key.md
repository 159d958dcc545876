# No call wins by a stale key

2027-01-09

**Problem.** A key is stale if it is from before an epoch that may have lost writes. Those writes may have passed the lock to any key of the queue, so the first may not be the holder's.

**How we knew.** [A stock waiter became a second holder](../bugs/a-stock-waiter-won-by-a-key-that-came-back.md). [The earlier rule](../bugs/stale-keys-had-three-rules.md) let a stale key win if no other could hold the lock.
It took a contest of 6 s, tokens between revisions and waiters that vouched for each other, and had had [five regressions](../bugs/the-rule-for-stale-keys-had-five-regressions.md).

**Options.**

1. *Add the stock waiter to that contest.* Its read cannot carry a new token, and a holder that calls again behind a returned key would still pass for a waiter.
2. *Delete all stale keys when the epoch opens.* A silent holder would work on beside the next.
3. *Let no call win by one.* A harmless blackout then costs stock waiters a retry, and a holder that calls again its lock.

**Choice.** The third, which withdraws the promise that such a holder keeps its lock.

- A call that has created its key, or found another ahead before the loss, is a waiter's. It goes to the back when it comes to the head, so such waiters keep their order. The Go client does that with a new lease.
- Any other call may be a holder's, wherever its key is. It is refused, and the key stays. The next call goes to the back.
- A recipe's read is always refused, and moves nothing. Deleting the key would be worse: an election that repeats the read in an empty queue would win with no key.
- The refusal is a note on the key, where it used to be in one replica's memory. clientv3 takes its endpoints in turn, so it could otherwise be refused once by each.
  The note is the loss's index plus one. Earlier programs noted the index itself for a holder that *kept* its lock.

**Wrong guesses.** That the first try at this rule, which had the read move the key and kept the warnings in memory, was whole. It left the Go client's waiter winning by a stale key.

A refusal can be lost on its way. A holder that repeats the call then waits at the back, and has heard only that its first call failed. A client that polls is told no again, at once.
