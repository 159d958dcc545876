# Attempts on the second fixes to locks

2027-01-09

An independent tester, a model, tried to break the commits from `a57a4d7` to `2fffc2b`, and found seven faults, and an eighth in their fixes. All runs had three unchanged replicas as separate processes on a busy machine.
The clients were clientv3 3.7.4, the JSON gateway, the HTTP API and the command line. A blackout here has no old disk.

## Finds

Each passes with its trigger left out. All but the sixth were also run on `5f26434`, and pass there. The second and sixth were seen in one run, and the rest in two or more.

| | what happens | cause |
| --- | --- | --- |
| 1 | After a blackout a holder that locks again is refused, though every waiter is alive and waits. It takes a compaction, a first waiter that has left or stepped back ahead of one of clientv3's, or a Lock call with a longer TTL. | Only the key that was second at the epoch can vouch, and only while history has that revision. A Lock call cannot make way in its own grace. |
| 2 | After the holder has locked again, a clientv3 waiter reads and watches in a loop: 917 times in 10 s. | It watches from the latest revision, which has the deletion of the key that was put anew. |
| 3 | After a restore, clientv3's `Observe` names a new leader in 0.03 s. The forgotten one, with the same TTL, learns 9.3 s later. | Only the election's read waits out the grace, and its key is there before that. |
| 4 | While a lease of 1,000,000 keys is swept, other clients' writes drop out of history. Of 1,976 puts, a later watch missed 69 and got 51 wrong, and 368 reads at a put's revision were wrong. It takes no fault. | A slice shared a page with the earlier writes of its entry, and the page was filed under the lease's revision. |
| 5 | After a blackout and a compaction, an HTTP holder that was last told `held: true` goes to the back at its next call. A clientv3 waiter wins 9.95 s before that call is answered. | A key that has been put since the epoch is taken for one whose client was told that it does not hold. |
| 6 | After a restore of a backup with no lease, and 45 idle seconds, a lock still waits out a forgotten TTL of 40 s. | The time since a loss counts only while there is a lease. |
| 7 | `keelhaul lock`, queued after a blackout, is overtaken by a later waiter when the holder calls again. | The Go client makes way without checking that its own key is stale. |

"kv: begin a new page of history for each slice of a lease" mends the fourth: two runs of two were right.
"locks: mend five regressions of the rule for stale keys" mends the first, second, third, fifth and seventh. The sixth is open.

That commit brings an eighth, which its author lists as a limit. Three of clientv3's candidates queue, and the second leads with the token 3. All disks go back, the second resigns, and the first campaigns again.
It wins with the token 3 too. `2fffc2b` refused it, and `5f26434` gave it 2.

## What held

- Up to eight workers shared a lock through clientv3's mutex and election, Campaign and HTTP, and holders called again at random. In three runs, each with one kill and five blackouts, 331 holds had no overlap and no falling token.
- A blackout or a restore in a sweep left the right keys and equal digests. After the blackout, the 10,000 watched deletions had one revision.
- An upgrade from `5f26434` while a large lease was ending left the right keys and equal digests, in the same epoch.
- A lease of 40 s ended within 40.2 s while one follower was paused or cut off over and over.
- A mutex and an election with a TTL of 3 s waited out a forgotten 40 s. The mutex did so across a second restore and a blackout.

## Changed tests

| test | verdict |
| --- | --- |
| `enterByRecipe`, and the tests of the grace that use it | Weaker. They no longer demand that an election's key stays out during the grace, which lets the third find pass. Its pause of 10 ms also tames the second. |
| `TestRecipeDoesNotWaitAfterABlackout` and the two on a recipe's transaction | Their successors are stricter on registrations, and demand the cause of the third find. |
| `TestStockMutexThatLocksAgainAfterALossKeepsItsKeyWhileOthersWait` | Stricter after a reset, and weaker after a blackout: the silent key has gone, and that case is now an expected failure. It no longer checks the fence from before the loss, or that a waiter which joins again gets a new token. |
| `TestHolderThatCallsAgainAfterALossKeepsItsPlace` | Stricter: both kinds of loss. A higher token is the right demand. |
| The two tests of a key that a reset left ahead | As strict in their successor. To compare only the create revision is fair. |
| The HTTP token of 1005, and `TestRestoreOfAPrefix` | As strict. |
| The former expected failures on restarts, fast clocks, a released fence and the largest value | As strict or stricter. |
| The former expected failure on a trail's gap | Fair. The write is now dated later, and the test checks every span. |
| The former expected failure on a large lease | Fair for readers. Status still counts unswept keys, which the old test would have caught. |
| `TestOnlyTheNextInLineShowsThatALockNeverPassedOn` | Weaker: the later fixes make it an expected failure, the eighth find. |
| `TestNoLossHoldsUpOrChangesARegistration` | The later fixes let a reset hold up a registration again, as it did at `5f26434`. They also add tests for the second and third finds. |
| The two tests of a large lease's revocation | Stricter since the later fixes: they demand one revision. |

## Arguments

| page | verdict |
| --- | --- |
| [Who held a lock](../impossible/know-who-held-a-lock-in-lost-writes.md) | Its four rows stand for old disks. They do not excuse the first or fifth find, where no waiter is silent, and they do not cover the eighth. For a restore it records a choice between promises, since the group knows the holder. |
| [Telling a holder at once](../impossible/tell-a-holder-at-once-that-its-key-is-gone.md) | It stands. |
| [Timing a lease](../impossible/time-a-lease-without-a-right-clock.md) | It stands for clocks. For outages it shows that some time must count, and not that it must be 0.75 s. To follow one slow clock is a trade: one faulty replica can now double a dead client's lease. |

## Leads

- Audit times, the guard on the largest value, the released fence and the salvage of unswept keys were only read.
- No run had a clock of the wrong speed, a limited client, a compaction in a sweep or real etcd. Only the eighth find had old disks.
- Claims whose delay swings by over 0.25 s may pass for a slow clock. Bursts of lost packets did not show it, and the kernel lacked the queueing discipline for a test with delays.
- If the answer that refuses an election's stale first read is lost, clientv3 repeats the read. The key is noted by then, so it may win with its old token.
- A clientv3 waiter that was cut off can vouch, or win, though lost writes had removed its key and given the lock to a third.
- In the run with all four kinds of worker, no mutex or Campaign won between two blackouts, some 15 s apart. Refusals of 6 s in a row are the likely cause.
