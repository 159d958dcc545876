# A third test of the operator's tools

An independent tester of the operator's tools, a model, ran the unchanged program of `3aab954` as separate processes on three cores of a busy machine.
**Ten faults were found, and none loses data.** Four let in an evicted replica or a revoked device, and one keeps a loss from paging anybody.

A power cut here is SIGKILL and the loss of the run directory. Unsynced data was not dropped. An *installed* machine is a mount namespace that the real `join` set up,
with an unprivileged replica and no systemd.

## What was tried

| run | size | calls recorded | result |
| --- | --- | --- | --- |
| Upgrades from `ad3443f`, `776f9d9` and `5f26434`, on one to nine seats, after locks, restores and changes of members | 81, of which 48 had a power cut | 26,038 | Keys and audited writes stayed, and no reset came. |
| The manual's procedures on five and nine installed machines: moves, replacements, evictions, renewals, thefts, last words and `go-on` | 107 steps | 50,255 | Each confirmed write was in the audit trail. |
| Volumes that are late, or vanish, on three and five seats | 34 rounds | 61,065 | Nothing was lost. Three rounds opened a reset's epoch. |
| Blackouts under a real Prometheus, and a moved seat's old machine that boots again | 2 runs | 18,189 | Only the doubt paged. The old machine stayed `isolated`. |

Those are **155,547 calls,** failed ones included, with 53,013 confirmed compare-and-sets. The checker demands one value for each version of a key, no read older than an earlier write, and no stamp that falls.
It found nothing. Each of the 89 records was also given a stale read, a lost write and a fallen stamp, and it caught all 267.

These also held, in one or a few runs each:

- On a fresh clone, the README's `up`, short tests, `bench`, demo and `deploy/build` work. Purging the package deletes no data.
- The last copy of a write, on a volume that was given up after `go-on`, could be exported in all ten arrangements.
- Eleven upgrades during a restore, in doubt, after last words, or with late volumes or a replica behind kept every key.
- Nine interrupted imports left the old keys or etcd's. Twenty damaged backups were refused.
- `join`, `cert renew`, `cert revoke`, `role add`, `member add` and `member evict` could be run again after a kill between two files.
- Six restarts in turn failed none of 12,383 requests. `bench` failed when its keys were deleted.
- `serve` obeyed 22 of 27 spellings of an edited configuration. For the rest it exited or raised its alarm.

## Finds

Each showed at least twice, and not without its trigger. The causes come from reading.

| what happens | cause |
| --- | --- |
| An installed replica cannot read the manifest that `member evict` says to copy. It starts under the earlier one, and takes the evicted replica for a peer. | The file's mode is 0600, and root copies it. |
| `KeelhaulRolledBack` misses a loss that Prometheus had seen, if machines boot apart in epoch 1, or a replica that is behind stays up. | The remembered index falls to that of replicas that do not serve. |
| A revoked device of a vendor's intermediate writes again, with the root's roles, once that intermediate's certificate is renewed. | A trusted intermediate is known by its bytes, and not by its key. |
| `cert revoke --cert DIR` says "Revoked", and skips a device whose certificate has `CA:TRUE`. | It passes for an authority's, though replicas serve it. |
| A client revokes a lease of 50,000 audited keys. The trail says that 19,000 to 30,000 of them expired, and names nobody. | Later slices take their kind and name from the votes that delete them. |
| An interrupted restore into a new group is refused for 20 s when it is run again. | The command counts the restore's own lease. |
| A `member remove` gets Ctrl-C, and `member list` still shows the voter. The next `member add` removes it. | A recorded proposal is enacted first, and nothing shows it. |
| After `member add`, the steps for a stolen replica cannot be finished in a second copy of the directory. | `member list` makes no files for the added member. |
| `join` says that a majority will serve, but a new group waits for every seat. | Its first start is a roll call. |
| `cert sign` in a second copy of the directory gives a revoked key a good certificate. | It knows keys only from that copy's records. |

## Leads

- In the first seconds after a blackout, `go-on` calls a replica that waits for its volume "up, so not dead". It works once the group is in doubt.
- Ctrl-C while the first `up` makes its group leaves a directory that the next `up` cannot start.
- Two of the three resets with volumes were on five seats, and were not traced. [LIMITS](../../test/CASES.md#recovery-that-is-late) has the case on three.
- One read was answered, and its value not recorded, just before a doubt, with one old disk and one vanished volume. Four repeats gave no stale read.
- `cert revoke r3`, which its help calls safe to run again, then shuts out the replacement for r3.
- The help still promises more than LIMITS for tokens, for a lock's steps and for `cert confirm`.

Not tried: a running systemd, the packages for ARM, format 1, wrong clocks, a full list of revocations, and the alerts that wait for over a minute.
