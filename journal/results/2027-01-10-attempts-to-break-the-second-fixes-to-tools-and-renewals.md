# A second tester's attempts on revert, restore and renewals

An independent tester, a model, read the latest fixes to `revert`, `restore` and the clients' renewals, and tried to break them at 521a31ad. The previous release is b4ced4d7.
Replicas, mirrors, commands and clients were unchanged programs in separate processes, on two cores. Altered builds served only to show that a checker or a test can fail.

There are four small finds. Each is what a fix left over, and none is a regression. One changed test is weaker than before. No lock had two holders, and `revert` brought back no key that it should have left.

## Finds

The first three break one promise: without `--not-counters`, no number goes back if a producer has written since. In each, the command exits 0 and a counter goes from 60 to 50, with no fault. The cause is in `movedProducer`.

| case | runs | control, which refuses | cause | smallest fix, not run |
| --- | --- | --- | --- | --- |
| A retirement is the first write after the backup or `--to`. The name is then used again, up to the same sequence. Both `revert` and `restore --prefix` pass. | 2 of 2 | another write before the retirement | A retirement takes no index, and the test is `>`. | `>=`, unless it is 0 |
| A producer adds and is retired under the previous release. After the upgrade, `restore --prefix` passes. | 2 of 2 | the upgrade comes first | Only format 8 writes the row, and its absence is taken for "never". | Refuse for a moment before format 8. |
| A producer adds and is retired in a young group. `restore --prefix --from-group` passes with the backup of an older one. | 2 of 2 | no retirement, or a backup with a low index | It compares indexes of two groups. | If the groups differ, refuse on any retirement. |

The fourth is a failback. A spare from `init --authority north` runs the previous release, revokes a client, and is backed up. A restore of that into north exits 0, says nothing of revocations, and the revoked client writes: 2 of 2.
If the spare runs today's release, the client is refused. `needsNoList` takes a group that made its own authority to share it with no other. It should at least warn.

## What held

| subject | what was run | result |
| --- | --- | --- |
| `revert` | 11 random histories of 400 keys against a model, each with two leases and a range of 90,000 or 110,000 keys that end inside the window or after it. Ten were compacted, and four paused the mirror. Five killed the mirror, killed the replica and cut its power, just after an ending. Groups of one. | 606 keys were put back. None was wrong, and none unsure. A build without a9e45db7 planned otherwise in 7 of 7. |
| a restore in gathered steps | Each of those mirrors was restored at a time, with up to 330,000 keys. | The 400 keys' values and leases, and the count of all, were right in 11 of 11. |
| a takeover | A mirror of 18 MiB, with values of 9 bytes and 200 KB. The takeover was killed, and a drill and a takeover followed. | The reserve went on waiting, then had every key, and its first write was audited. |
| `--dir` | A group and its reserve, each with the other's directory, on both releases | 4 of 4 refused. The right directory passed. |
| locks in Python and C, under faults | 240 s, 6 locks, 18 contenders, a TTL of 4 s. About 1,050 replies were over 0.7 s late. 10 pauses, 4 kills, 3 blackouts, 3 restores, and 12 holders' keys deleted. | 380 holds, 49 of them lost. None overlapped another, outlasted its deletion by a TTL, or came back. 331 forked children were sure of no time. |
| one late answer, and then silence | 130 s, 167 late replies, 168 forks | 1,263 holds, 71 of them behind the relay. No overlap; the least gap after a loss was 0.23 s. A Python client altered to date an answer by its arrival was caught 8 times in 80 s. |

The earlier finds' scripts now pass for: a retirement that a restore forgot (3 variants), a retired producer (2), leased keys that `revert` revived, an old backup's revocations, `--dir` at the previous release, an ignored `--dir`,
a takeover that revoked itself, a killed restore's trail, a slow spell's leases, the Router's fence, and a round for each cut (now 8 entries and 0.6 s). A client with rights to one prefix can still restore numbers there.

The script for a second client still exits 1. The file of members is left alone, but a second client with no `group` takes `KEELHAUL_GROUP` and fails with `other_group`, as CONTROLLERS.md describes.
At a reserve of the previous release, the first write after a takeover has no audit record. The trail says that it is incomplete.

## Changed tests

Only the last row was tried with mutants. The others are verdicts from reading.

| test | verdict |
| --- | --- |
| `TestAMirrorIsRestoredAtATime` | As strict, with three more checks. Its time is now 1 ms after a cut, so it says less about how long a cut stands. The next test covers that. |
| `TestALostGroupComesBackAsAPrefixOfItsHistory` | As strict. It accepts a refusal of its early time if the last cut is a second old, which the new rule for `--at` needs. The bounds on stamps and the check of the history remain. |
| `TestFinalPairsRestoreWhatAllDoAndNeedNoMoreQuota` | Stricter on the quota, which is checked after each pair. **Slightly narrower:** no step with several pairs reaches the state machine in it. One of its restores could use `ask` again. |
| the earlier tests of `revert` | Every assertion is kept. They now keep writes away from their times, since `revert` refuses those. `revert_ends_test.go` tests that refusal. |
| the table of owners | As strict. It adds one table, with one owner. |
| `tally_test.go`, for the flips in `reread_test.go` | **Weaker.** Without the second proof in `Store.Tally` it fails, but without the comparison after that proof it passes. Its damage is three bits, which the proof refuses. One bit is mended, and only the comparison shows it. A case with values of 12 bytes and `records[1] ^= 16` passes today, and fails without the comparison. |

## Leads

None of these was run.

- The guard on counters reads the records of epochs, of which 64 resets are kept. It may lapse once a restore's record is dropped. A drill's record also counts as a restore, which may cause a needless refusal.
- Today's commands at a group that is not upgraded get no index of retirement.
- `auditEarly` leaves the backup's trails on if the restore then fails with "nothing was changed".
- `isRevokedBy` looks only at the command's own certificate, and not at a revoked intermediate above it.
- On a new connection under TLS, a session ticket may make Python's socket readable, so that its renewal is not kept open. That could cost a lease, but not safety. The runs on locks above were in plain text, and without a gateway.
- Go's Router now refuses a fence whose lock has a name that no prefix routes, even if the lock is in the write's group.
- `revert` was not run across a lossy epoch or a gap in the mirror.
