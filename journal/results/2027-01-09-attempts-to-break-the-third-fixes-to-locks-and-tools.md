# Attempts to break the third fixes to locks and tools

2027-01-09

An independent tester read the fixes and tried them for about 20 minutes, on groups of one or three real processes on four cores.
Locks were tested at 8c5499d1, and the later fixes to the tools at 4cfc60f3. 3aab954 is the program before the fixes. No run showed a lost write or two holders that the fixes had caused, but see find 2.

## Finds

Each showed in two of two runs, and passed with its trigger left out. The table gives the state at the commits tested.

| | What happens | Cause | At 3aab954 |
| --- | --- | --- | --- |
| 1 | With no fault, a clientv3 holder reads 1.5 MB at 1 Mbit/s and unlocks with a deadline of 5 s. The delete is never applied, and its live session keeps the lock. | The ping waits behind the reply. | The call times out too, but the lock is freed. |
| 2 | A restore ends a renewed lease that holds no lock, and so deletes its keys that were in the backup. | It takes an empty registration, `workers/LEASE`, for a mutex. | The lease lasts. |
| 3 | After a harmless blackout, a plain read of a prefix's last key up to an old create revision fails if there is none. | It is taken for a candidate whose key was lost. | It succeeds. |
| 4 | A group that is made anew under the same Prometheus job pages `KeelhaulRolledBack` at a harmless blackout. | The rule keeps the first group's index for seven days. | No page. |
| 5 | A restore brings back the key of a candidate's earlier term. It waits behind that, so nobody leads. | The read of a candidate whose key was lost fails only if nobody is ahead. | The same. |

The author had foreseen 2 and 3 as costs. The first report of that candidate's bug included 5.

## What was tried

| Fix | Trial | Result |
| --- | --- | --- |
| A candidate whose key was lost | The first case, by a restore and by old disks | It no longer wins; finds 3 and 5 |
| Repeated tokens, holders that call again, leaders named in their grace | The earlier cases; Leader before and after a second Campaign | Right |
| A restore tells a stock holder | A blackout just after the restore; a waiter beside the holder; a forgotten TTL | Right; find 2 |
| The ping before a mutex's delete | 32 mutexes on one client, through a kill of all replicas and a blackout | 3,391 holds, with no overlap or falling token; find 1 |
| The Go lock's watch and check | The first case; six holders while each replica was paused and killed, then a blackout | All kept their locks, and ended within 0.4 s of a deletion |
| The allowance for fences | The first case | Right alone. It failed on cores that a dozen other groups shared, where plain leases were lost too |
| Python's `on_lost`, repeats that skip writes, a flipped reply | The first cases | Right |
| A copied manifest, a renewed intermediate, CA:TRUE, signing in a second copy, an interrupted restore | The first cases | Right |
| The alert on rollbacks | The first case, with a real Prometheus | Right; find 4 |
| Interrupted `init` and `up` | 40 interrupts, by SIGINT and SIGTERM | Each left an empty directory |
| The audit trail of a large revocation | The first case | Still wrong; it has only an expected failure |

These were only read: the C client, large numbered writes, released fences in numbered writes, claims whose delay swings, renewals on a second connection,
watches after a long outage, and keys told without patterns. The delayed delete itself was not replayed. The member commands' new help was not checked.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestHolderThatCallsAgainAfterABlackoutKeepsItsPlaceAheadOfAnyThatWait` | Weaker. In two of three cases a stock waiter that had to go on waiting must now fail and rejoin. That buys rising tokens with the order of waiters. |
| `TestOnlyTheNextInLineShowsThatALockNeverPassedOn` | Sound: it demands a token above the lost one. |
| `TestStockMutexThatLocksAgainAfterALossKeepsItsKeyWhileOthersWait` | Stricter after a blackout. After a reset it demands a refusal beside silent keys, and success without them. |
| `TestNoLossChangesARegistrationAndNoBlackoutHoldsItUp` | Stricter. |
| `TestKeyThatAResetLeftAheadOfOthersGoesToTheBack` | Looser in time: 65 polls for 15, which follows the longer wait for a silent key. |
| `TestEveryEndpointGetsAWatchsLongestWaitInTheEnd` | Replaced by a test of behaviour with a bound. That covers three endpoints for nine, and is not among the short tests. |
| The expected failures for a late delete and for observers | Narrowed to what is left. |

## Arguments

None was refuted. The new one, [on candidates and registrations](../impossible/tell-a-candidate-from-a-registration.md), describes a trade and says so.
That [on lost holders](../impossible/know-who-held-a-lock-in-lost-writes.md) still rejects ending a holder's lease in its option 4, though a restore now in effect does so.

## Leads

- `repairLeases` drops the mark on a deposed lease. A reset with a repair within its TTL would let it be renewed again, and its holder would not be told.
- Find 1 should also hit the deletion of a registration, and a client that is paused for 4 s just after it sends a delete.
- `UntilLeads` takes the TTL from the key as it is now. An observer that lags could name a candidate that withdrew during its grace.
