# A second tester's attempts on the mended gateways and locks

2027-01-10. Commit 521a31ad, compared with the previous release, b4ced4d7. The tester is a model that wrote none of the code.

The mends under test prolong a long call only on proof of its client, send interim replies, give short calls their own turns, beat while a watch is behind,
deny what a limited gateway hides, and note on a lock's key that it still waits. Every run used the unchanged programs as separate processes: three replicas and at most one gateway,
on two cores. The kernel shaped the gateway's link, to 128 kbit/s unless another rate is given.

## Finds

### 1. A second blackout still makes `leader` name a waiter

This is a wrong answer, and the previous release gives it too in the first two cases. The manual says that a refused key is never named. In each case B has never held the lock, and its next call gets false.

| B's key, at the front when the last blackout comes | Answers that named B | Without that blackout |
| --- | --- | --- |
| was refused after an earlier blackout | 137 of 137, 114 of 114 | 0 of 150 |
| joined before a restore, whose forgotten holder still has time | 134 of 134, 127 of 127 | 0 of 142 |
| bears the note that it waits; the new wait is over, and B renews but does not poll | 129 of 129, twice | 0 of 152 |

In `leads.Until` a refusal counts only for the last loss, a key at the front passes for the leader's even if it got there during an earlier wait, and the waiting note stops counting once a stale key's wait is over.
The fix is to heed any refusal and any waiting note, and to ask that a key was at the front at each loss since it was created. A waiter that polls ends the wrong answer at its next call.

### 2. A native gRPC write that passed its deadline undoes its client's next write

This needs no fault, and is new with the slices. A grpc-go client of `keelhaul.v1` puts 200 KB with a deadline of 2 s, and then has a new value confirmed on the same connection. At 15 s the key holds the old value:
2 of 2 with `Do`, and 2 of 2 with a cancelled `Stream`. It passes with etcd's Put, whether by deadline or cancellation, with `Do` directly over the same link, and on the previous release.

Native calls still have no `Sender`. The new proof asks only TCP, and the machine of a client that has cancelled still answers. The fix is a `Sender` that follows the call's context or stream.

The Go client's own next write is safe. But if it times out and stays idle, its write lands at 15 s and undoes another client's (2 of 2). That is within "may yet take effect", and happens directly on such a link too.
It contradicts the manual's statement that a call lasts only while its client waits.

### 3. A closed socket passes for proof of its client

A stock HTTP client is cut off from its gateway for 2 s near the end of a long write, hangs up, and writes by another way. The old value lands 2.3 to 2.6 s after the hang-up, in 2 of 2 runs.
It passes with no cut, and with `Show-Life`. The closed socket acknowledges a probe before it sends its FIN again.

This is a case of the known limit on a hang-up that the network delays, and so minor. It now reaches writes of any age, where the previous release had ended them by 3.5 s.
The fix is to give up a write in its overtime once its client has missed a probe.

## What held

| Trial | Result |
| --- | --- |
| Two runs of 70 s, at 1 Mbit/s and 400 kbit/s, with 18 cuts, kills and pauses of the link, the replica or the gateway. Five writers, in Python and plain HTTP, put up to 60 KB. | Of 1,196 writes, 1,152 were confirmed, 40 unknown and 4 refused. By the replicas' history none was lost, applied twice, applied after a refusal, or applied after its writer's next. |
| In those runs, three HTTP watchers, two of which kept going back to earlier stamps | 79 streams had 2,029 lines, 1,417 of them empty beats while behind. Each stamp came with exactly the events up to it. |
| 15 contenders for three locks through six blackouts, by polling, Campaign, and clientv3's two recipes replayed in JSON | After 151 wins, `leader` named the holder in all 568 answers of the same epoch. |
| Puts of 100 KB by curl (plain, with `Show-Life`, with `Expect` too) and etcdctl, and etcdctl's get | All succeeded, in 7.3 to 8.0 s. With a round trip of 600 ms the puts took 13 to 14 s. Each put crossed and applied once. |
| Gets of 170 KB in C, Python and Go; a put of 130 KB in Go | 12.9 to 13.8 s; 9.9 s. |
| Timeouts of 5 s in Python and C, during interim replies | The calls ended after 5.1 to 5.5 s. |
| Earlier scripts, once each: a killed Go writer, 60 transfers beside a lock, a paused waiter in a second blackout, a watch after a cut, a limited gateway | All pass. |

The previous release's command line fails to put 100 KB through the new gateway in 60 s, while 968 KB cross. The changelog asks for an upgrade of clients only for replies that need over 8 s.

## The changed tests

These verdicts come from reading the changes. The tests were not run.

| Test | Verdict |
| --- | --- |
| A neighbour's write in `remote/grid_test.go` (c09ef863) | **Weaker than its first version:** 3 s and two round trips, where it was 2 s. The system did not change with it, and the commit gives no measurement. The previous release had no such test. Renewals keep their bound. Either send a write again at once when its permit lapses, or allow the extra second only if a permit did lapse. |
| The thief in `test/security` | As strict about what a thief can do: the revocation must still fail, and both errors are exact. **Weaker in one respect, on purpose:** a thief that claims all rights could not tell a live lease from none, and now can. The manual says so. |
| `TestALongWriteAppliesOnlyIfItsClientWaitsForIt` | As strict for the new behaviour. A renewal has 0.5 s in place of 1 s, the error must be a refusal, and it still waits two minutes for a late write. But the old test ended a long write whatever its client did, and this one relies on a `Sender` that native calls lack. No test of the mend covers those, which is find 2. |
| `TestLockKeepsThePlaceOfAClientThatPollsInAGrace`, removed in edf6938c | **Weaker than the previous release.** Its case, an empty queue, is now expected to fail, and is a listed limit. Only the case behind another key is still required. |
| Names and versions of links in `test/security`, and the rigs | Unchanged in strictness. |

## Leads that were not tried

- A refused Campaign of clientv3's seems to leave its key, so find 1 would last as long as its session.
- `noteSettled` is bound to no epoch. If it lands just after a blackout, it clears the note of a key that has not won.
- During an upgrade, an earlier replica could let a key win and leave its waiting note, so that later replicas never name that holder.
- Find 3 with a lost cancellation in gRPC.
- A watch that catches up after a beat by the clock sends its first heartbeat with no barrier. Its stamp is true, but may be as old as the gateway's feed.
- Once a client has been silent for a second, each look at it seems to send another probe, so the 120 that end its connection may go in about 3 s.
- `Do` is sent no interim replies. Nine replicas, several gateways, power cuts that drop unsynced writes, and corruption were not tried.
