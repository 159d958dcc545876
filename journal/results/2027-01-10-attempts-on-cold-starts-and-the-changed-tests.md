# Attempts on cold starts, and a check of the core's changed tests

2027-01-10, at `6d16fe9c`. A tester of the core, a model that had written none of it, read the changes since `bebeb338` and ran real replicas. They ran in plain text, on a machine that other work kept full.

**No confirmed write was lost, and no new wrong answer was found.**

## Changed tests

Each old limit of the rule for overload was tried on the new rule. Five checks no longer hold, so the new rule is slower than the old in those cases.

| test in `admission/rule_test.go` | before | changed to | does the old one hold? | now |
| --- | --- | --- | --- | --- |
| the wait after a second of overload | 400 ms | 600 ms | No: 497 ms. | 500 ms |
| the calm after which refusals invite retries | 3 s | 4 s | No. | 3.5 s |
| reviews until a long stall's calls are refused for good | 4 | 6, with answers in each | No, and without answers 6 do not do. | 5 |
| reviews until a queue that all expires is cut | 10 | 15 | No: after 12 there is no limit yet. | 14 |
| a call of 75 ms has under half of a young one's room | checked | dropped | No: age now counts only while the sockets are behind. | `TestALateCallHasLessRoomWhileTheSocketsAreBehind` |
| reviews of a replica that lags | 100 | 10 | Yes. | 100 |

| other tests | verdict |
| --- | --- |
| The scenes of `admission` | As strict. The model gained the batcher's limit on memory, and all tests pass without that too. Damaged controllers are other draws, under the same limits. |
| The mutants `ov1`, `ov4`, `ov8`, `ov9` | The new ones are caught. So are the old `ov1` and `ov4`, made anew for this rule. **The old `ov8` survived:** no test failed if a few calls in an overload were taken for the group's delay. `TestAFewSlowCallsShowTheGroupsOwnDelayOnlyWhileNoneIsRefused` now does. The old `ov9` broke the drains, which are gone. |
| `TestAnOutageInAnOverloadIsNotTakenForTheDelay` | It went with the budget. `TestAGroupThatAnOutageLeavesSlowIsNotTakenForFull` is unchanged. |
| `TestRequestsThatWaitForALookAtTheRevocationsGrowOld` | Its successor demands the opposite, by design. |
| `TestOnlyAFewColdRequestsAreToldToTryAgain` | It went with the count of retries. |
| The ration's tests | Reads before writes, and wide writes, are as strict. **Weaker in one point:** no test shows that a slower disk parks fewer requests. |
| The three `TestBackground…` | **Weaker.** The sweep must still use 90% of a throttled disk, now in 36 cases. But only the sum of the stops is bounded, where each was held to 75 ms. Nothing checks the bytes that are left to requests, and the tests drive a `pace` and not a `Start`. |
| `TestALostChunkJustAfterAnEpochCostsNoWriteOfThatEpoch` | As strict: no demand changed. Without the wait in its set-up it fails. By its author's trace no checkpoint then exists, so the story destroys every copy of a record of the log. |
| The rest, in `batcher`, `local`, `server`, `kv`, `checkpoint`, `wal` and `sim` | Only names, signatures or added cases. |

Three later changes were read too.

| change | verdict |
| --- | --- |
| `TestEachReplyKeepsItsOwnSeal` | As strict. Its holder is installed earlier, and holds from the same moment. |
| `TestSeatMovesToAnEmptyMachineAtANewAddress` | The same demands, but **looser in time.** It lists the members 2 s after the edit, where it did as soon as the moved replica served. The old moment was a race. The new one does not check that an edit is taken up within a second. |
| [A status for a late peer whose own is awaited](../bugs/two-replicas-waited-for-each-others-status.md) | By reading it is safe: it only sends a status where none was sent, and changes no rule for taking one. Its test passes, and fails on all three seeds without it. It was not tried on real processes. |

## On real replicas

Each key had one writer. Clients sent puts over etcd's API, gave some up after 10 to 100 ms and wrote again elsewhere. They also read at any replica, added to counters with Keelhaul's client, and renewed 40 leases of 5 s.
Each value read was checked against its key's confirmed, refused and unknown writes, by content and by version. So was every key at the end. The checker reported confirmed puts that it had been told were refused.

There were four runs at 100 to 300 MB: three with three replicas, and one with a single replica under the race detector. They had 19 power cuts, with emptied caches and throttled disks.
After 11 of those, all replicas served while they were cold. Replicas were also paused, killed and stopped, and twice one had 100 to 200 bits flipped in its chunks' files.

| | calls | wrong |
| --- | --- | --- |
| confirmed puts and adds | 108,239 | none lost, or applied twice |
| refused puts, 270 of them as `cold` | 10,343 | none applied |
| reads under load | 119,355 | none stale or damaged, but for the late puts below |
| renewals | 5,228 | no lease ended early |

The race detector reported nothing.

**A put that was given up can run just after its retry, with no fault but a busy machine.** That is [a known limit](../impossible/tell-a-late-stock-write-from-a-new-one.md), and no worse than it was.
Side by side and warm, 15 of 2,612 such puts did at `bebeb338`, and 14 of 2,634 here. Over five cold starts it was 12 of 2,658. None of those 12 came after a put that was sent more than 4 ms after it was given up, so parking added no delay that showed.

## By reading

- A parked write is asked for its client's presence, or its gateway's permit, when its batch is cut. That is after the gate. A parked read takes its barrier after the gate too.
- Every chunk is hashed against the tree as the store takes it, whichever reader brought it.
- Nothing that outlasts a write refers to the reused buffers of the log, the patches or the undo steps.
- A reprieve only adds to a lease's time.

## Leads

- An orderly stop does not wait for parked writes. In 12 stops of a cold follower, each request still got an answer. At 30 reads a second, 19 of 90 had an unknown outcome, probably since the whole group stalled. At 200, none of 90 had.
- A request is checked against the revocations before it is parked. So one of Keelhaul's client may run up to 2 s later than before, after its certificate is revoked. This was not tried.
- On disks of 6 and 10 MiB/s the first write came after 28 to 34 s, when the sweep had all but ended. It probably takes the disk from the replay, since its least pace is 38 MiB/s. This was not compared with `bebeb338`.

## Not tried

Gateways, TLS, nine replicas, 2 GB, partitions, and the reprieve on real processes.
