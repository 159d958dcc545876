# Attempts to break the fixes of locks and clients

An independent tester, a model, read these fixes and tested the unchanged programs as separate processes, from `2190335` to `01a998d`. It found six faults. Four were mended and tested again, and two small ones remain.
The three cores were shared and overloaded, so times are rough.

## What was tried

| fix | tried | result |
| --- | --- | --- |
| `eec407d`, abandoned writes | The aimed pause, 30 times. Then 24 stock mutexes on five replicas, with 135 pauses and 5 kills | No second holder. 2,531 holds with 1,544 failed unlocks lost no key; `776f9d9` lost one |
| | Busy connections, half-closed ones, and deletes of keys that look like a mutex's | Find 6. Of 30 half-closed JSON puts 3 succeed, where all did; the manual warns of that |
| `b372e4d` and `6020efd`, locks after an epoch | The first reproductions, stock workers across a restore, and registrations | Finds 2 and 3. One reproduction still fails: see below |
| `380e9c4`, idle leases | The restart and the full disks again | 1.4 s late after an outage of 1.1 s, and no time lost to full disks |
| `7add8b1`, producers | A restore beside each example, the fenced write, and a callback that reads the sequence | Find 4 |
| `bccdb80`, heads of replies | Aimed flips. After `331e483`, each bit of a first reply's head | Find 1. Then none of 3,501 flips in Python or 3,516 in C did lasting harm |
| `d509298`, `may_have_lost` | The first reproduction, in Python and Go | Passes. C was only read |
| `daeab82`, C's watches | The first reproduction, and a slow callback whose replica is killed | No event was lost. Find 5 |

An earlier tester's load of Go, Python, C and stock clients ran twice on five replicas, once under TLS, through 27 faults with two blackouts. Its checker found nothing wrong in 13,017 confirmed puts,
16,775 adds, 113,913 events and 548 holds, and caught six planted errors.

## Finds

| | what happens | cause | state |
| --- | --- | --- | --- |
| 1 | One flip in `Keelhaul-Seal` makes every later call of a Python or C client fail | The HTTP server refuses a control character before the seal can be ignored | Mended by `331e483` |
| 2 | After a restore, two stock workers that retry never get their lock: 0 holds in 25 s, and 13 on `776f9d9` | The refused key stayed at the head, and its session renewed it | Mended by `67470bf` |
| 3 | After a restore, a put-if-absent overwrites a value that was confirmed since. `776f9d9` keeps it | The stale key was created anew with the put's value | Mended by `67470bf` |
| 4 | With an `on_epoch` that logs `last_sequence`, 20 readings count as 11 | Any read of the sequence lifted the guard | Mended by `5c5be9b` |
| 5 | A slow C watch grows from 12 to 70 MB. Before, it stayed at 13 | Each turn reads more, up to 64 MiB | Open |
| 6 | Beside read requests of 100 KB on its connection, a put waits the load's whole 6 s. On `776f9d9` it took under 1 s | By reading, a write waits until its socket has been read dry | Open |

**An ended hold still passes its fence after a restore** that brings its key back to the head. The later holder is now fenced and told, so the two did not pass together. The manual now promises only the first place.

## Existing tests that changed

| test | as strict as before? |
| --- | --- |
| `listener/pauses_test.go`, deleted | Four tests were of the removed timer. The abandoned write is now tested by a real pause, which is stricter, though under TLS only the client's presence is checked. `TestWriteThatCannotBeGivenUpDoesNotWait` had no successor; the author has since reported one |
| `briefLease`, `TestLockThatAnEpochForgotHasNoSecondHolder`, `TestNobodyGetsALockUntilAForgottenHolderHasStopped` | Yes for the wait. They no longer demand that a caller who does not renew gets the lock, which was given up on purpose |
| `TestHolderThatCallsAgainAfterALossKeepsItsPlace` | Yes for a blackout, with more entrances, though the rival is now always a Lock. After a reset it demands a refusal where it demanded success: the promise is weaker |
| `TestStockMutexThatLocksAgainAfterALossKeepsItsKeyWhileOthersWait` | **No.** It expects that refusal too. And its waiter changed from the election's form to the mutex's, since an election now keeps its token across a blackout. LIMITS.md admits that |
| `kv/quiet_test.go`, deleted | Its nine tests went with the feature. Outages and restarts have other tests. Its bound on an idle group's claims is gone |
| `TestRequestsThatWaitForALookAtTheRevocationsCount` | Yes. It gained only a wait |
| `TestADamagedHeaderIsNotBelievedForGood`, `TestAProducerSkipsNothingThatARestoreTook` | Stricter |

## Leads

- Stock puts of 8 to 500 KB were 25 to 38% fewer than on `776f9d9` in six noisy pairs of runs, and floods were refused more often. `21e03fb` already had those refusals.
- A fence reads every key under its lock's name: a put took 103 ms with 200,000 of them, and 17 ms with no fence.
- A contested caller counts as warned even if the refusal never reached it. Its retry then passes the lock on.
- A mutex whose lease has a short, chosen ID gets no conditional delete.
- A fenced write that is repeated with no fence should get `sequence_reused`.
- Not tried: resets by corruption, thin links, and pauses under 50 ms.
