# An independent test of the operator's tools

An independent tester, a model, ran the unchanged program of `21e03fb` as separate processes on three cores of a busy machine.
**Twelve faults were found, eleven of them new since `776f9d9`.** One deletes data when a flag is empty, one makes the audit trail answer wrongly, and two serve a revoked client.
No fault of a replica lost a write that it should have kept.

## What was tried

Five runs made 269 random steps under load, on groups of up to six. Of those, 196 added, removed, replaced or evicted a member, mostly beside a killed command, killed or paused replicas, or a blackout.
The others were wipes, last words, `go-on` and the expiry of a lease. In three runs each replica had its own directory, from a bundle.

Clients recorded **102,647 calls,** failed ones included, with 17,203 confirmed compare-and-sets. A checker compared them with the audit trail. Each confirmed write must be in one unbroken chain,
each read must match its revision, and no stamp may fall. It found nothing. In every run it caught a planted stale read and a planted lost write.

These held, in one or a few runs each:

- Backups under writes, beside a replacement, kills or a wipe, were of one moment. Beside a blackout they failed, and said so. A killed restore left the old keys, and service returned in 20 s.
- At 97 MiB, backups and restores were exact while replicas warmed, before a blackout, and during a replacement. A history could still be exported after a restore and further writes.
- `import` copied keys, revisions and their leases exactly.
- `join` into separate roots, with an unprivileged user and no systemd, gave a group that could replace, evict and renew. Its members and revocations outlived a wipe of all data.
- Expiry, a narrowed role and a revocation each ended connections and watches.
- The data, certificates and backup of `776f9d9` work, as do its README's `up` and `bench`. Every flag that it had still exists.

## Finds

Each showed at least twice, and not without its trigger. Only the last is in `776f9d9` too.

| what happens | cause |
| --- | --- |
| `restore --prefix "" --replace` replaces the whole group, with its leases and locks, and exits 0. | An empty prefix counts as none. |
| In a rolling upgrade from `776f9d9` the upgraded replica stays `isolated`, though both programs name wire format 3. | The format's number was not raised. |
| After a pause of 1.5 s, a full trail says "no change is on record" for dozens of dropped changes, and not `incomplete` (4 of 5 runs). | Records are not in order of time, so `DroppedMillis` can fall. |
| Revoking an intermediate says "Revoked", but its devices are served if an authority below it was given to `trust add`. | The shorter chain passes. |
| `init --authority` and a restore let a client in that another copy of the directory had revoked. | It copies the directory's list, and does not ask the group. |
| A Go client that only watches falls silent, with no error, once its replicas have all been replaced. | It learns members only from replies to calls. |
| `export --requests` prints each write of a stock client to an audited key twice. | The log also has the try that was refused for lack of a label. |
| In a copy from before `member add`, `cert confirm` says "Revoked" without the new members, and `go-on` cannot name them. | Only `member` asks for the manifest. `member list` cures it. |
| `member add`, run again in another copy, asks for a bundle that cannot be made there. | No files are written for a member that is listed already. |
| The earlier manual's steps for moving a seat leave an added member `isolated`. | The others have its address only in the manifest. |
| `restore --prefix` never finishes if unwanted keys under the prefix fill the quota. | It deletes last. |
| After a second `up` in a running group's directory, workers that are killed at once open an epoch. | It deletes the first one's run files. |

## Leads

From reading only:

- An epoch's gap in a trail begins at the last kept record's time. A lost write may bear an earlier one.
- For a client with a session, `export --requests` prints the refused try, and so perhaps the wrong order.
- An empty `--authority`, `--issuer`, `--since` or `--until` counts as not given.

Seen once: `member replace OLD NEW` only removes OLD if NEW is the newest voter already. A second `join` of a founder says that it will fetch its state from the others.

Not tried: the systemd units and the nightly timer, faults in groups of nine, old disks after last words or a change of members, wrong clocks, `cert readmit`, `trust remove`, a full list of revocations, and an interrupted `import` or `join`.
