# Attempts to break the fixes to gateways, locks and clients

2027-01-10

A tester who wrote none of them read the changes since `b4ced4d7`, and ran unchanged programs of `332556b6` and `77943778` as separate processes.
The machine was heavily loaded, so times are upper bounds. Links were narrowed by the kernel, with a queue of 200 ms.

No confirmed write was lost by the group or applied twice, and no watch skipped a change. There were seven finds. Three are wrong answers, and two of those came with the slices.

## Finds

### 1. A killed Go client's long write undoes a later one

There is no fault but the client's death. `keelhaul put` of 130 KB is killed after 3 s, while its write crosses a gateway's link of 128 kbit/s. Another put of that key is confirmed at 4.7 s. At 18 s the key holds the dead process's value.
It showed in 2 of 2 runs. It passed directly over the same link, on `b4ced4d7`, and when the command ended by its own timeout. Abandoned reads go on too: they kept the link full, and later calls under that name failed after 60 s.

*Cause.* Native calls have no `Sender` (`nativeapi/stream.go`), so the gateway takes their clients to be waiting, and prolongs the calls. *Rule.* Such a call ends with its stream.

### 2. A cut-off controller's long write undoes its next

Python puts 300 KB through the same gateway, and is cut off from it at 1.5 s. It gives up at 10 s, and a new value is confirmed by another way at 12 s. At 22 s the key holds the old one.
It showed in 2 of 2 runs, and passed without the cut, and on `b4ced4d7`. Late writes are a known limit, but a write that had reached a gateway used to end within seconds, before its client's timeout. Now it lasts as long as its crossing.

*Cause.* `prolong` takes the lack of a hang-up for a client that waits. *Rule.* A prolonged write starts only after fresh proof of its client, or within a deadline that the client sent.

### 3. A second epoch during a grace names a waiter as the holder

A polling waiter reaches the head of its queue during the grace after a restore or a blackout, and is rightly not named. After a further blackout `leader` names it, 5 s into a forgotten holder's 60.
That lasted until its next poll in 2 of 2 runs, at most 0.7 s. With the waiter paused it lasted for all 6 s that were watched, in 2 of 2. It passed without the second epoch. `b4ced4d7` has it too, and an earlier tester had it as a lead.

*Cause.* `leads.Until` lets "the leader with which the epoch opened" stay unless its key says that it waits, and only Go's keys say so. *Rule.* Every place that is taken during a grace says so.

### 4. After one short cut, Python's watch behind a busy gateway gets nothing

Changes take half of a link of 1 Mbit/s, which is cut for 4 s. In 3 of 5 runs the watch then got no change for about 60 s, and no error, while the link carried 7.5 MB. Two were still stuck when the run ended.
It passed without the cut, directly, with Go's watch, and in 4 of 4 runs on `b4ced4d7`. At over four fifths of the link both releases failed.

*Cause.* A watch that is behind hears an empty line after each barrier, and barriers now wait behind the feed's parcel. Those lines came 1.1 to 2.2 s apart. Python allows 1.2 s, leaves, and starts again with more to read. *Rule.* A line that claims no progress waits for no barrier.

### 5. Keelhaul's own clients get no long reply through a gateway, whatever their timeout

The link has 128 kbit/s, and the timeout is 60 s. Each cell is one run, but Go's get failed in 2 of 2.

| call | through a gateway | directly |
| --- | --- | --- |
| get of 200 KB by plain HTTP | 15.0 s | not run |
| the same in Python, C and Go | all fail | 16.7, 15.5 and 15.1 s |
| put of 130 KB in Go | unknown outcome | not run |
| numbered put of 200 KB in Python | 19.1 s | not run |

*Cause.* The gateway is silent until the whole reply has reached it. Python and C leave after at most 8 s, and Go after 10 s, and each retry begins from nothing. *Rule.* A gateway shows life during a call, as it does for a watch.

### 6. Transfers under one name cost that name's locks

With 40 or 60 long calls crossing 128 kbit/s under its certificate, Python lost a lock with a TTL of 10 s in 4 of 4 runs, and Go in the three with 60. Both were told. A plain lease survived. It passed with 20 calls, and with 60 under another name.

*Cause.* The read of a renewal's fence waits for a whole round of that name's parcels. *Rule.* Short parcels go first.

### 7. A second client overwrites the first one's file of members

A Python program has one client from the variables, and one that names another group's endpoints and id. The second now inherits `KEELHAUL_MEMBERS_FILE`, and replaces the first one's members, in 2 of 2 runs. The previous client does not.
By the code, Go and C do the same, and Python cannot turn a variable off. *Rule.* That file goes only with the endpoints of the variables.

## What held

| run | size | result |
| --- | --- | --- |
| the recorded rig: three replicas and three gateways, with faults of gateways and blackouts | 11 episodes, 30,683 calls, 9,647 confirmed writes, 30,035 events | right |
| the same with two gateways at 600 ms, resets and restores | 14 episodes, 47,035 calls, 20,112 confirmed writes, 56,523 events | a former holder was named four times after a loss, which the checker takes for a known limit; nothing else |
| clients in Python, C, Go and clientv3, through blackouts | 12,605 changes, 95 holds, 2,026 answers on who leads | right |
| the same under TLS, with restores, kills and faults of gateways | 13,830 changes, 127 holds, 2,348 such answers | right |
| HTTP writes of up to 400 KB at 4 Mbit/s and 60 KB at 1 Mbit/s, while the gateway's replica was killed, paused and cut off | 34 faults, 31 moves, 898 writes (552 long and confirmed), 250 reads, 836 events | none twice, late, stale or skipped; a lease survived |

The last row's checker is the tester's own, and was not tried with planted faults. Its watches were 42 and 62 s behind at the end, on a link that was full.
In the rig three given-up writes landed 0.2 to 0.6 s late, which is a known limit. They were not traced.

- The two scripts that first showed a waiter named beside the holder pass.
- One change of 300 KB reached Python's and Go's watches over 128 kbit/s in 25 s. One change for twenty watchers crossed about once.
- Eighty writes of 1.4 MB under eight names cost another client no lock and no small write.

## Changed tests

| test | verdict |
| --- | --- |
| `TestAWriteThatCannotCrossInTimeNeitherAppliesNorHoldsTheLink`, replaced | **Weaker in one respect.** It had to change, since long writes are now meant to apply. But it bounded a write's life whatever was known of its client. Its successors always have a client that reports its own departure, so they miss finds 1 and 2. |
| `TestLockKeepsThePlaceOfAClientThatPollsInAGrace`, now an expected failure | **Weaker,** and said to be. The same scenario is kept, and a new test holds the order behind another key. |
| `TestNobodyLeadsWhileTheNextHolderWaitsOutALoss` | As strict: the waiter reaches the head by another way, and the assertion is the same. |
| `remote`'s rig and tests of blackouts, `rpc`'s scene, the controllers' drivers, the reserve's `--take-over` | As strict: only the setting changed. |
| all others in `client`, `internal/frontend` and `test/controllers` | Additions only. None changed in `internal/gateway`. |
| mutants | None changed for these packages, and the lines of their 26 patches are still in the code. They were not run. Of four changed elsewhere, three follow a renaming, and `fm1` now mutates another line for the same test. |

**The argument for the expected failure is sound.** clientv3's `Observe` names the first put under an empty prefix, and its watch can outlive the epoch, so no place can be a key there. Two named leaders are worse than a lost order.
The tester sees no small way to keep both in full. A partial one needs no state: when the grace ends, delay each join to an empty queue by a fraction of how late its lease was granted.
Python, C and Go grant a lease just before they ask, so those that keep polling would mostly keep their order. That would not pass the old test, whose first client calls once.

## The gate

It was read, and not run. No step, package or seed has been dropped. The sixteen steps are all there, and `test` is split into `test`, `stories` and `security` by complementary lists.
The two halves of a package use one pattern to run and to skip, so each test runs once. A step that fails or leaves no verdict fails the gate.

- `./check test` alone no longer covers the simulated packages or `test/security`.
- Five places in the supervisor's tests skip when a process "was starved". Lanes make that likelier, and the summary shows no skips.

## Leads

- After a cut of 15 s, with changes at half the link, Go's watch was still 16 s behind 50 s later (once). Python's caught up.
- Every change crosses a gateway's link with its previous value, even if no watch wants that. Overwrites so cost twice what they do directly. `b4ced4d7` did the same.
- Read: Python's late answer to a renewal moves its home without noting the reply's stamp or members.
- Read: while any call is crossing, no connection of that gateway can be found hung.
- Read: a stale Go key that still says "waiting" is named once its TTL's grace is over, if its client is paused.
- Read: a `Router` with a route for `n/` may send the lock `n` and its fence to different groups.
- Not tried: Python's and C's renewals on a path that slows down, the followers' back-off, a gateway's edited endpoints, the `Router` on real groups, and long transfers at 600 ms.
