# A limited name holds no more of a pool than is left free

2027-01-05

**Problem.** A *limited name* is a client whose certificate gives it only [some
rights](rights-live-in-the-certificate.md). Rights kept a client from other clients' keys, but not from the pools that
all share: the quota, the 500,000 leases, and the room for sessions. Revoking its certificate gave nothing back. It
could also take over another client's lease.

**How we knew.** A security review did each on real processes. A read-only client opened 66,000 sessions in 2 s, and an
honest retry was told "may have been applied". 500,000 grants of 285 years took 11 s, and honest grants then failed,
also after the revocation. A client granted the ID of a lapsed lease, whose old holder went on renewing it, and deleted
the key that the holder attached.

**Options.** (1) An equal share: 8 GiB among 20,000 names is 420 KiB each, which refuses honest clients in an empty
group. (2) A limit in each certificate: a number for the operator to guess, and a new certificate to change it. (3)
Refuse or evict the largest holder when the pool is full: keys and leases cannot be evicted, so by then it is too late.
(4) A dynamic threshold, as switches use for shared packet buffers (Choudhury and Hahne, 1998): a name may hold no more
than is free.

**Choice.** The fourth. One name gets at most half, a second half of the rest, and a small client is refused only when
almost nothing is free. It needs one row for each name, and no setting. Clients with all rights have no account, and
behave as with etcd.

**Wrong guesses.** We had allowed limited clients to choose lease IDs, because random IDs cannot be guessed. They need
not be guessed: they are on the keys. And our client's reason for choosing them, that a group which lost data might
repeat one, did not hold, since the group derives its IDs from the epoch.

## Details

- **Whose is a key?** Prefixes overlap and live in certificates, so the state machine cannot use them. A record names
  its last writer, at ten bytes, or one for a client with all rights. Nobody can raise another name's account. Backups
  carry the owner, and a reset that lost data adds the accounts up again.
- **Sessions** are evicted and not refused, since a client that crashes leaves its session behind and would lock itself
  out. For the same reason their pool is often full, so a part always counts as free: at first an eighth, now a third.
  Sessions are now stored by owner, so one clock algorithm serves for all sessions and for one name's. A client with all
  rights can no longer use another's session.
- **Revocation.** The state machine never reads the signed list, and the list cannot tell a revoked name from a renewed
  one. So `cert revoke` lists the name's leases and revokes them like any client. It spares those of up to a minute: a
  revoked controller that still works believes in its lock until the TTL is over. It deletes no other key, since data
  cannot be replaced.
- **Cost.** An account is touched only when an amount changes, so not for a renewal, or a write of the same size.
  Session bytes are counted in blocks of 256 for that reason.

`BenchmarkMachine`, ns for each write, median of five on a busy shared machine, where runs differed by 10% or more:

| | grid | grid-session-each |
| --- | --- | --- |
| before accounts | 4,226 | 6,162 |
| with accounts | 4,274 | 5,813 |
| before [budgets](a-limited-name-repays-its-work-by-a-replicated-clock.md) | 4,467 | 6,038 |
| with budgets | 4,277 | 5,968 |
| the same, from 20,000 limited names (`-limited`) | 5,088 | 6,358 |

The review's attack now gets 250,000 leases, and `cert revoke` ends them all.
