# A tester tries the mended tools for a disaster

An independent tester, a model that wrote none of the changes, read the changes to the mirror, `restore`, `revert`, takeovers and `retire`, and ran them for 25 minutes.
The commits were `332556b6` at first and `eacb0a1b` at the end. The previous release is `b4ced4d7`.
Every program was a separate process on loopback, on three cores shared with CI. Runs marked † had replicas with the first find patched out, and so give only leads.

## Finds

| | what happens | cause | state at `eacb0a1b` |
| --- | --- | --- | --- |
| 1 | **A mirror stops making cuts in plain use.** After a burst of 1,000 to 20,000 small keys it had none of them 5 s later, nor after 50 s in the one longer run. An idle group with 20,000 leases gave it no file in 20 s. Bursts of up to 600 keys passed, and so did the previous release. | `0a223b3e` put the time, in milliseconds, into a cut. A replica runs each read twice, and refuses it unless the replies agree. So no cut that took over 1 ms could leave. | Mended by `5ca29cc7`. Both cases pass. |
| 2 | **`revert` brings back keys that were deleted after `--until`, and exits 0.** 50 keys went with a lease of 150,000, and the history was compacted. All 50 came back with older values, in 3 of 3 runs of unchanged programs, of which two had the previous release's replicas. It passes with no compaction, or a small lease. | `traceMirror` skips the endings of leases, and ignores the puts that would show a later change. | Open |
| 3 | A backup of the previous release fills a new group that is no reserve, with no word about its missing revocations. A revoked client then writes: 3 of 3. Today's backup passes. | `giveFirst` assumes that any group but a reserve has the list already. | Open |
| 4 | `restore` advises `--dir`, and then refuses it if the group runs the previous release, blaming the endpoints: 2 of 2. Today's replicas pass. The ways on are an upgrade, which no message names, or doing without the revocations. | `requireSiteOf`, from `87f80282`, needs a site's id, which that release does not send. | Open |

## What held

| run | result |
| --- | --- |
| Five replicas under load for 70 s, with 17 kills, pauses and blackouts of replicas or the mirror | No wrong answer in 3,319 writes, 3,272 reads and 1,692 audit records. Nine backups and 12 cuts restored as the clients' record had them. One time, 2.7 s after a cut, was refused. |
| The same with another seed † | No wrong answer in 5,038 writes, 10 backups and 13 cuts |
| `--at` for every 0.4 s, through idle spells, faults, a blackout, and a reserve's own mirror | Of 242 times, 215 gave a cut within the promised bounds. The 27 refusals all lay in or just after an outage. |
| `revert` against a model, with compactions, gaps, kills and blackouts | 13 rounds at the last commit: 8 were right, and 5 refused and changed nothing. Earlier, mostly †: 32 and 18. |
| `backup` and `revert` while 60,000 ops/s were offered and 30,000 served † | Both ended well in under 2 s, and the mirror logged no lag. The excess mostly waited in the load generator, so this says little about refusals. |
| A takeover that was killed, and run again while a replica was killed | The keys that were compared were equal. The revoked client was refused, also by the replica that had been away. |
| Two sites in one list, a reserve with no flag, `retire` before a takeover, and `retire` with another site at the reserve's addresses | Each was refused. |
| `retire` from a copy of the directory, with two of three replicas returning, and then a blackout | No replica served. |
| A second takeover, back to the first site's addresses; a planned move; a restore through a gateway | Each worked. |
| The previous release's mirror, backup and reserve; today's mirror going on in its files through an upgrade | All opened, and the restores from the mirror were equal to the group. |
| A new key, a new disk, an old image of the disk, and expiry | The last cut was restored with its revocations. 222 checks of it passed while files were dropped †. |

## The changed tests and scripts

Three checks are somewhat weaker. No assertion on the restored data was dropped.

| test or script | verdict |
| --- | --- |
| `TestAMirrorIsRestoredAtATime` | **Weaker in one point.** Its earlier time is now a cut's exact time, which skips the rule for a time between cuts. It gains three cases. |
| `TestALostGroupComesBackAsAPrefixOfItsHistory` | **Weaker in two points.** If its earlier time is refused, it takes the cut that is offered, so a needless refusal would pass. Its damaged copy is restored with `--ignore-missing-revocations`, as the new rule needs. The bounds on the cut are the same. |
| `reserve_forgets_certificates.py` | **Weaker than the rule that it stood for.** It now runs `retire`, which copies the records from the old directory. So they do not come from the group, and what another copy of that directory issued is not tested. Its assertions are the same, and the step is the manual's. |
| `damage_hides_a_revocation.py` | As strict, since a refusal was always allowed. But it now ends at the refusal, where a waiting reserve refuses every client anyway, and tries no way on. |
| `old_key_withholds_revocations.py`, and the six scripts that only gain `--take-over` | As strict |
| Three tests of `revert` | As strict. They keep writes away from the two times, where the command now refuses. |
| `TestRenewalKeepsEachHostThatIsNotForgotten`, `TestRevocationsReachANewGroupWithoutShuttingOutItsReplicas` | They follow intended changes, and are as strict or stricter. |
| The mirror's harness, `TestLargeDeletionsHoldUpNoCut`, `FuzzFrames`, the tests of spread restores and final pairs, and the recovery tests | As strict or stricter. The other changed files only gain tests. |

## Leads

- `revert` and `mirror check` hold no files. Each failed once, in 152 and 304 runs †, when the mirror dropped one. Nothing was changed.
- In a copy that has files from an old image of the disk, a time in the sound second run was refused as damaged, in 2 of 2 runs †, though `mirror check` lists it. The cut that is offered is much older.
- `revert` takes a time that equals a cut's to the millisecond as that cut, with no doubt. On a long link that could undo writes from just before `--to`. Not tried.
- A mirror shrinks its pieces whenever a call is slow, whatever the cause. A lasting delay that does not depend on size might keep it from catching up. Not tried.
- Replicas of the previous release send no site's id, so a list with two such sites is refused only if the reserve answers first. The other order was not tried.
- A drill at a second reserve needs `--dir` once the serving site has revoked any replica's old keys. The message says so, and the recovery page does not.
- Not tried at all: wrong clocks, thin or long links, full disks, `retire` after a change of members, and an overload in which the group refuses many calls.
