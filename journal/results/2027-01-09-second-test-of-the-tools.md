# A second test of the operator's tools

An independent tester of the operator's tools, a model, ran the unchanged program of `5f26434` as separate processes on three cores of a busy machine.
**Nine faults were found.** One strands the last copy of a write, and one is a new way into a known silent loss. No fault of a minority lost a write.

A blackout here is SIGKILL and the loss of the run directory. Unsynced data was not dropped.

## What was tried

| run | size | result |
| --- | --- | --- |
| Changes of members under load, beside blackouts, last words, dead machines, and old or empty disks | 81 changes; 42,282 calls, with 9,260 confirmed compare-and-sets | No wrong answer. Four needless resets. |
| Upgrades from `ad3443f` and `776f9d9` under load, on one to nine seats, with mixed programs, blackouts and last words | 41 upgrades; 23,371 calls, with 16,436 confirmed writes | Nothing was lost, and no stamp fell. |
| Restores with a kill or a blackout during or after each, some with old disks or `go-on` | 203 | Keys and revisions were the old ones or the backup's, as the exit status said. |
| The earlier programs' logs, with leases, transactions, a small quota and a limited client | 8 | The new program replayed each to the same state. |
| A disk with a lost write returns after an eviction, a restore or an upgrade, in another seat, or after its removal | 18 | All set the write aside, but for the two that stayed removed. |

The first run's checker compares the calls with the audit trail: each confirmed write must be in one unbroken chain, each read must match its revision, and no stamp may fall.
In both of its runs it caught a planted stale read and a planted lost write. The upgrades' checker compares each key's last confirmed write with a read at every replica. It caught a key that was taken out of the answer all 41 times.

These also held, in one or a few runs each:

- Leases of 15 s lived 15.1 to 15.8 s during 24 replacements.
- A history of 86 MiB could be exported after an upgrade, 600 MB of writes and three blackouts.
- Backups with a compaction at a page's edge were exact. So was an import with binary keys and extreme lease ids.
- Revocations outlived both upgrades, an eviction and a wipe of all data.
- A founder could be moved after a change of members.
- `bundle` took 23 of 27 spellings of a configuration. None of the four that it refused is ordinary.

## Finds

Each showed at least twice, and not without its trigger. The causes come from reading.

| what happens | cause |
| --- | --- |
| A dead replica that has been replaced returns with the last copy of a write. `export` finds nothing, and the manual says to delete its files. | Only a replica that joins the new epoch sets its history aside. |
| All machines are replaced from new bundles of a copy of the directory that was made after `init`. The group is empty, at epoch 1, in silence. | The copy has the founders' marks, and their week counts from `bundle`. |
| `export --requests --after` leaves out a lost restore, and exits 0. | A restore does not count as a write. |
| The power fails just after a manifest is handed out, and one machine stays dead. Ten seats stay in doubt. `go-on` says that too many are damaged, and drops the history. | `Decide` takes no precaution until the manifest has an entry. |
| After `trust remove` of a vendor's intermediate, its revoked device writes again, with the roles of the root. | Its chain now reaches the root, which gives it another name. |
| After a seat's name is reused, `cert renew` in a second copy of the directory signs keys for the former holder. The replica refuses its next start, so a blackout leaves the group in doubt. | `member list` does not renew that seat's files, and nothing compares their tenure with the manifest's. |
| A backup with `--read-all-keys`, as the nightly one is, fails at 225,000 leases or producers. 200,000 leases pass. | The last page passes a limited name's bound on work. |
| `member add` in a second copy makes keys that are revoked already, if that seat was once revoked. It waits until its timeout. | It does not ask for the group's revocations. |
| The client port's `/readyz` and `/health` pass while a restore refuses every request. | Only the HTTP port's probe knows of restores. |

## Leads

- `join` says that a replica serves once a majority is up, but two founders of a new group of three waited in doubt for the third.
- `import` takes a key of over 128 KiB, which cannot be written afterwards. `restore --prefix` then blames its value.
- `status` exits 0, and `keelhaul_serving` is 1, during a restore. A restore that is tried again and again may page nobody.
- By reading, commands take their addresses from `r1.toml`, or its spare copy, even after r1 has been removed.

Not tried: `join`, `up`, the systemd units, the alert rules, wrong clocks, an interrupted `import`, and a full list of revocations.
