# Attempts on the operator's tools

An independent tester, a model, tried to make the tools of `b4ced4d7` lose data or answer wrongly, with full disks, interrupted commands and edited files.
Every case ran the unchanged programs as separate processes on three shared cores, in groups of one to five replicas.

There were eight finds. One replaces a live group's data after an easy slip. Three lengthen an outage, three leave changes out of an audit trail, and one gets past a safeguard.
No fault of a replica, a disk or the mirror cost a confirmed write.

## Finds

Each has a script, with a control that leaves the trigger out and passes. The worst come first.

| find | trigger | what happens | runs |
| --- | --- | --- | --- |
| `restore` ignores `--dir` | no fault: `--dir scratch --replace`, while the variables lead to the live group | The live group is replaced, with exit 0 and a new epoch. It lost 20 of 20 later writes. | 6 of 6 |
| A restore from a mirror pays for each cut | no fault: a light load | The group is closed for 30.5 s to restore 24 KiB from 15 minutes of cuts. A backup takes 0.5 s. | 4 of 4 |
| A restore fills the disks | a backup within the quota, and larger than the free disk | The group stays down, through a restart too, until its disks are enlarged. | 3 of 3 |
| A takeover revokes its own certificate | the operator's certificate was renewed at the old site, and the old ones revoked | The restore or drill fails until a new certificate is issued for the reserve. | 5 of 5 |
| An interrupted restore leaves auditing off | a hang-up while the restore's epoch opens | The reserve serves with no trail, and a second run is refused. | 3 of 3 |
| A trail is called whole too early | `audit enable` beside writes | Writes up to 0.22 s after the gap's stated end have no record. | 6 of 6 |
| A mirror's trail lacks its end | records age out while the mirror is stopped | `audit --from` says "no change", with no `incomplete`. | 4 of 4 |
| A retired producer escapes the guard on counters | a producer begins, adds and is retired after the backup | `revert` and `restore --prefix` put the counter back unasked. | 3 of 3 |

The fourth and fifth were leads of an earlier tester's.

### `restore` ignores `--dir`

Its help calls the flag "the directory of the group to restore", and `status`, `cert`, `member`, `go-on` and `retire` choose their group by it.
`restore` opens it only to sign a mirror's revocations again (`internal/cli/restore_revocations.go`), and never compares it with the group that answers. It should stop if they differ.

### A restore from a mirror pays for each cut

Each piece of the mirror becomes a step through the log, even if it is empty (`parts` in `internal/kv/backup/group.go`). Steps overlap only after large ones.
With three replicas 10 ms apart, and three writes a second:

| source | time | entries of the log |
| --- | --- | --- |
| a backup of 500 keys | 0.5 s | 6 or 7 |
| a mirror of them, 2.5 minutes after its base | 7.4 s | 318 |
| 8.5 minutes after | 20.6 s | 1,025 |
| 15 minutes after | 30.5 s | 1,811 |
| 2.5 minutes after, with 19 MiB more | 2.1 s | 140 |

By default the next base of such a mirror is due after 18 hours. That works out at about 36 minutes of refusals for the small state, and 3 for the larger. Neither was run.
The manual's only figure is under a minute for 339 MB. Pages should be gathered into steps by size.

### A restore fills the disks

A restore that is cut short is promised to end after 20 s, and its error says so. But only the quota is checked, and the staged keys are dropped only by an entry that a full disk cannot take.
The manual does ask for room for both states. The case was scaled down, to 191 MiB on disks of 150 MiB, which is less than the manual's slack. Once the disks were larger, the group came back with all its old keys.

### A takeover revokes its own certificate

Every certificate is promised to stay good at a reserve. `init --reserve-for` issues a second one under the name `client`, which `cert revoke client --old` at the old site withdraws.
`restore` gives the reserve that list before the keys, and is then refused. `cert issue client --all` in the reserve's directory ends it. The reserve's operator needs a name of its own.

### Three holes in audit trails

A restore is promised to bring its audit settings, and an answer to say `incomplete` wherever a change may be missing.

- The settings are not staged with the keys. The command turns them on afterwards (`resumeAudits`), so they should go with its last step.
- The gap before a trail ends when `audit enable` was labelled, and not when it applied (`auditor.set`). The window above is for a replica with a round trip of 300 ms. With no slow link, one write in two runs was over 20 ms late, and none in two more over 80 ms.
- `Moment.Audit` finds dropped records only as a hole before a later one. A cut should have each trail's count. This needs a `--keep` that is shorter than the mirror's absence.

### A retired producer escapes the guard on counters

Both commands are promised to change no number if a producer has written since. `movedProducer` compares only the producers then and now. Nothing is counted twice, but that producer's readings go without a question.

## What held

The recorded load had five writers on five replicas, each of which had a file system of its own. A mirror ran throughout, and a backup every 8 s.
The checker compared the group, each backup, and 26 restored cuts with the clients' record as of their index. It also checked each audit record's index, old value and time, and that the mirror's trail equalled the group's.

| tried | seen |
| --- | --- |
| two recorded runs, of 200 and 240 s, with 56 faults: 5 kills, 4 pauses, 2 blackouts, 10 spells of full disks on replicas and 5 on the mirror, 10 kills of the mirror, 13 replacements of a member whose command was sent a kill, and 7 killed restores | Nothing was wrong in 27,676 confirmed writes, 26,954 reads, 13,697 audit records and 39 backups. |
| upgrades from the last programs of formats 2, 3, 4, 5 and 6, each after a kill, with a restore, leases, a large deletion and revocations; from format 3 on also a trail, a producer and an eviction | Keys, revisions, rights, trails and the epoch were the same. Old backups, a new mirror and a new reserve all worked. |
| a history set aside on a disk with 0, 200 kB or 6 MB free, with a kill; two that were set aside by formats 4 and 6 | After a restore and further writes, all five exports had exactly the 4,500 lost keys. |
| 14 runs of `revert` and `restore --prefix` on binary, long and empty-valued keys, with kills, pauses, blackouts and Ctrl-C | Eight were cut short and run again. All ended right. |
| 128 runs of `cert issue`, `renew`, `revoke`, `member add` and `evict`, with a kill or a full disk aimed at the Nth rename; about half were hit | A second run worked, or for `cert issue` named the command that did. The group served on. |
| `import` with a negative and the largest lease id, the longest TTL, keys of up to 1.2 MB, and a held lock | All 11 keys were equal, and the lock stayed held. |
| 27 spellings of an edited configuration, through `bundle` | 19 were accepted and 8 refused with a reason. One of those kept the file's length, which is known. |

## Leads

Seen, and small:

- `restore --check` prints a cut's time in whole seconds. Given back as `--at`, that named an earlier cut in five tries of six, and none in the sixth.
- `restore --revocations-only` to a first reserve asks for `--dir` if the old site has revoked a replica's old keys. The manual says that it needs none.
- `import` takes a key of over 128 KiB, which no client may write. `restore --prefix` then fails on it, and advises to split the value.

Only read:

- The advice after a broken restore is always "run it again, with `--replace`", even if the first run had no such consent and clients have written since.
- A `join` that is interrupted after it has written the mark never leaves the note that the replica was a founder.
- `member replace OLD NEW` only removes OLD if NEW is the newest member, however long ago that was added.
- `cert sign` checks only a key's latest certificate, so it signs again for a key whose earlier certificate was revoked by serial number.
- A mirror that starts on a damaged file counts its lag from its own start.

## Not tried

Groups of nine, 2 GB, partitions, wrong clocks, thin links, gateways, outside authorities, `join` and systemd, `retire`, the upgrade from format 1, and upgrades one machine at a time. `go-on` was used only to set cases up.
