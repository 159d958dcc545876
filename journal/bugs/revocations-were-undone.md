# A revoked certificate was let back in

2027-01-06

**How it showed.** The reviews of the client, of disks and of admitted limits, and the check of the promises. Of four `cert revoke` commands at once,
some said "Revoked" and were not. One from an older copy of the directory, during an outage, undid an earlier revocation. So did a lossy epoch after
all replicas had restarted.

**Cause.** Lists were ranked by the sum of their generations, and the greater replaced the other. Nothing locked the authority's directory. A replica
had the list only in memory and in the state.

**Fix.** A replica obeys the union of all signed lists, which travels as its signed parts until the command signs one for them all. The command locks
the directory, checks the list that comes back, and also covers renewals that another copy of the directory may have made. Each replica keeps the list
beside its mark and in its data directory.

**Test.** `TestListsFromSeveralCopiesOfTheAuthorityAreAllObeyed` and `TestAListOnDiskOutlivesTheStateAndAllMemory` in `internal/frontend/access`, and
`TestRevocationsSideBySideAndFromAnOlderCopyAllCount` in `cmd/keelhaul`.

**Cost.** A new form of list, and two more small files on each replica. A name that was revoked can be issued again only from a directory that has the
list.
