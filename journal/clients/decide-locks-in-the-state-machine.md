# Decide locks in the state machine

2027-01-10

**Problem.** Four pieces of code judged a lock: the replica's queue, the translation of clientv3's recipes, the Go client's own queue, and the package that says who leads. Each read the queue, the epochs and the lease in separate requests, so each had to allow for an epoch between any two.

**How we knew.** Every round of testing found a wrong answer where two of them disagreed, most lately [a waiter named beside the holder](../bugs/a-key-that-came-back-was-named-for-good.md). Nothing recorded who had won, so the judge of leaders guessed it from history, which gets compacted.

**Options.**

1. *Mend each judge again.* Three rounds had done so.
2. *One request that reads everything at once, and leaves the writes to its callers.* It would still not know who has won.
3. *One request that decides and writes that down.* A waiter's win then costs an entry in the log, where it cost a read.

**Choice.** The third. `AcquireRequest` gives one of six verdicts, and `api/keelhaul/v1/locks.proto` has the rules. Lock, Campaign, HTTP, both of clientv3's recipes, Node's election and the Go client all send it, and only wait in between.
A note on each place says whether it waits, is ready, has won or was refused. `LeaderRequest` reads that note.

**Wrong guesses.**

- That every waiter could go unnamed until it had won. A note makes no event, so after any blackout observers would have learnt of each new leader up to 0.5 s late, for good. A waiter whose grace is over is therefore named as soon as it is first, unless its key is stale.
- That a poll could be one write. Each step visits the whole queue, so the work in the log would grow with the square of the pollers. A poll looks first, by a read.
- That the group could turn all [tickets](../bugs/those-who-found-a-lock-free-in-the-grace-had-no-order.md) into keys when the grace ends. Keys of one revision have one token, and clientv3 would let them all win.

## What it cost, and saved

| requests to the group | before | now |
| --- | --- | --- |
| Lock of a free lock | 2 reads, 1 write | 1 write |
| a poll that wins after a blackout | 3 reads, 1 write | 1 read, 1 write |
| a poll that stays behind another key | 3 reads or more, 1 write | 2 reads |
| each look of a waiter of Lock, Campaign or Go | 1 read or more | 1 write |
| each look of clientv3's waiter | 1 read or more, and an election's first 1 write | 1 read, 1 write |
| a mutex's Unlock on the connection of its Lock | 1 read, a ping, 1 write | 1 write |
| the same on another | 1 read, a ping, 1 write | 2 writes, a ping |

These are counted from the code. `BenchmarkAStepOfTheLastWaiter` gave 11 µs for a step in a queue of 10, and 1 ms in one of 10,000, on a busy machine. Every replica now does that work, where one did it for a read.
A salvage now stops at a step of a lock whose note is in a lost chunk, since the outcome turns on it. A Go client of this release needs replicas of this release for its locks.
The edge and the client lost about as many lines as the state machine gained.

## What stays outside

A recipe's read whose key is gone has no place to ask about. The replica still judges from the epochs whether a loss may have taken it.

## A stock waiter still fails at each blackout

Its token is the revision of its first transaction, and it compares its key with that for as long as it lives. So its key cannot be moved under it. It could only win by its old token, which is below those that lost writes may have given out, and a blackout cannot be told from disks that went back.
Deciding in one place changes none of that. The error is the price of rising tokens.

## Tests

`TestALockHasOneHolderAndRisingTokensThroughLosses` plays 40 seeded histories on the state machine. Five clients lose answers, fall silent and call again while they hold the lock, and the state goes back to earlier ones. Mutants `lk3` and `lk4` show that it can fail.
The earlier tests of locks pass as they were. The one that bounded a poll's steps now allows two, where it allowed four.
