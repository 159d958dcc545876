# Attempts on the operator's tools at their limits

2027-01-10. An independent tester, a model, tried backups, restores, mirrors, `revert`, exports, takeovers, changes of members and the upgrade at `4f50cfb5`. The previous release is `b4ced4d7`.
All programs were unchanged, and ran as separate processes with their files in memory. They shared four cores of a busy machine, so times are high. Groups had three replicas, unless a row says otherwise. A relay made the thin links.

No run lost a confirmed write. There are five finds. In two, a command exits 0 and leaves a mistake in place. In two, a command fails without need. One fills a log with false errors.

## Finds

Each has a script, with a control that leaves the trigger out and passes. The worst come first.

| find | trigger | what happens | runs |
| --- | --- | --- | --- |
| `revert` skips the mistake's own deletions | The mirror is behind at its start, and catches up. The history is compacted before its first `create`. | 300 of 300 deleted keys stay away as "changed again", though nobody wrote them. It exits 0. | 4 of 4 |
| A restore that is run again takes another moment | `restore --prefix` with a relative `--at` is cut short, and is repeated some time later, as it advises. | About 19,000 of 20,000 keys keep the mistake. It exits 0, and names no cut. | 3 of 3 |
| One large value stops a restore on a thin link | No fault: a value of 1.4 MB, and 0.5 Mbit/s. | The group gives the restore up, whatever `--timeout` says. The old keys stay. | 3 of 3 |
| `revert` does not see the mirror's new files | No fault: while it runs, the mirror begins a file and the history is compacted. | It fails for a gap that is not there. A second run ends well. | 4 of 4 |
| A full mirror repeats a loss | The mirror's disk is full when the group is restored. | 66 errors and 67 folders in 10 s. All errors but the first name an empty folder as the one that is kept. | 2 of 2 |

### Causes

- **The skipped deletions.** A mirror knows only in which piece a key was deleted. The piece with which it catches up has both the mistake and later writes. `judge` calls such a key `unsure`, but has run by then.
  `cameAndWent` looks only at the piece's end, and should look at its start. Two more runs passed, in which the compaction seems not to have reached past the command's start.
- **The other moment.** Each run reads `10m` anew. `restore` should print the cut's stamp and put it into its advice, as `revert` does. The mirror still has the right cut.
- **The large value.** A pair cannot be divided, and only a whole step renews the restore's 20 s. This one takes 22 s to cross. It passes at 1 Mbit/s, or as 14 values.
- **The new files.** `Moment.later` reads the files that were listed when the command began. A mirror begins one each minute, at 64 MiB, and at a restart. `revert` was paused in these runs, to stand for a long one.
- **The repeated loss.** `accountForGap` runs again until a cut has been stored, and each time chooses a folder with a new random name. The mirror goes on once it has room.

## What held

States were compared by a hash of every key, value, revision, version and lease, read through etcd's client. After `revert` and `restore --prefix`, only keys and values were compared.

| tried | seen |
| --- | --- |
| an upgrade one machine at a time, with 1.5 GB in 5.9 million keys, 8,000 ops/s and the earlier program's mirror | Writes stalled for 4.3 s. No answer was wrong, no epoch opened, and the mirror had no gap. A backup begun during the warming ended well. |
| a restore of that mirror, while two replicas were killed in turn | The state was equal. |
| 1.5 GB restored into a new group, then a blackout, three replacements of members with each old disk deleted at once, and another blackout | The state was equal, and none of 2,531 confirmed writes was lost. Each replacement took 11 to 17 s. |
| 140 random rounds: 39 restores, 32 pairs of restores at once, 39 reverts, 22 restores of a prefix, and 8 with no command. 128 had a kill, pause, blackout, wipe, rolling restart or change of members beside them. | Each state was one that the exit status allowed, and the mirror's cut equalled the group before each round. Reverts went back across restores. Many faults came only after a small restore had ended. |
| seven exports of a history of 310 MiB, while the group overwrote 400 MB again and again, and through power cuts; one more after a restore | All had 360,000 keys at the same index. The one that was restored was equal. |
| backup, `revert`, `member add`, `cert revoke`, `audit` and a restore under TLS, while 60,000 ops/s were offered and about 24,000 served | All exited 0; the state was not compared. The backup and the revert took under a minute, and the mirror logged spells of up to 3.1 s. The group refused few calls, so this says little about refusals. |
| 500,000 leases; 131,000 producers, which nearly fill their pool, on one replica; a quota of 8 GiB filled to within 5 bytes, on one replica | Each was backed up, restored, and taken over from a mirror. For the leases and the quota, only the commands' own checks and counts were used. |
| `revert` of 500,000 deleted keys, with the mirror 400 ms away | All came back, in 52 s. The mirror's lag stayed under 1 s during the deletion. |
| a mirror at 1 Mbit/s while each replica was paused; backups at 1 and 0.3 Mbit/s; a restore whose link fell from 50 to 1 Mbit/s | The lag was at most 1.6 s in the pauses. The backups and the restore ended well. |
| full disks under a backup, a mirror, one replica during a restore, and a new member | The earlier backup stayed intact, the restore was equal, and the new member could be removed. |
| the way back from the upgrade's first step, with revocations by both programs; a takeover, `retire`, fetching the missed write, and `retire` again | All worked as the manual says. |

## Leads

Seen, in one run unless it says otherwise:

- **A blackout just after a restore seems to repeat the restore's last work.** At 1.5 GB the epoch took 21 s to open, where the manual gives about 4 s for each GB. The first write after the blackout took 22.6 s, and after a later one 1.9 s.
  So 2 GB may pass the 30 s. A run at that size was given up, since other work took its cores.
- The end of a lease with 400 MB in values of 50 KB held a mirror up for 6.8 s, on a link of 50 ms that was nearly idle. A piece's limit counts the old values, which it does not send.
- At 1 Mbit/s and with 20,000 leases, each `producer retire` has the mirror fetch all leases again. Its lag reached 3.2 s, and passed 2 s in about half of the tries.
- After two restores in quick succession, a folder can have no whole base. `mirror check` then fails, though nothing is damaged: 2 of 2 long runs.

Only read:

- If reading a mirror takes longer than the group's history reaches, `revert` should call every deleted key `unsure` in every run, for the fourth find's cause.
- A whole restore, and the run that follows a `--dry-run`, should drift as in the second find.
- With ten seats, an upgrade one machine at a time has no majority from the fifth machine until the sixth. The manual does not say so.

## Not tried

`import`, nine replicas, gateways, thin links between replicas, partitions, wrong clocks, encryption, outside authorities, `member evict`, `bundle`, `join` and systemd, slow disks, and a finished run with 2 GB on three replicas.
