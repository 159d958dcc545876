# Attempts on the locks that the state machine decides

2027-01-10

A model that had not written [the change](../clients/decide-locks-in-the-state-machine.md) read it, and tried it on groups of three real replicas on one busy machine. It tested `cc2f6b06`, and then `c833b90f`. The last release is `b4ced4d7`.

No lock had two holders, and no token fell. There were three finds and three small ones. The last release has none of them.

## Finds

### 1. Behind nginx, a key from before a blackout is refused for ever

A candidate of clientv3's reaches a replica through nginx 1.22 with `grpc_pass`. After a plain blackout it calls Campaign again, as the error tells it to. All 13 calls in 25 s were refused. Its key stayed first, so nobody led and nobody else got the lock.
The promise is that a call fails once, and that the next joins the back.

It showed 6 times of 6, with and without `keepalive`, and still does at `c833b90f`. A direct client wins after one refusal, in Go and with Node's grpc-js.

**Cause.** A refusal counts only if a ping after it is answered, and nothing bounds that. nginx is presumably done with the connection by then; its side was not traced.

**Proposal.** Take a refusal on trust once it has been sent a few times.

### 2. A caller with a deadline under 2 s never gets its refusal

After a blackout, one answer to a mutex's Lock is 1.5 s late, and its calls have a deadline of 1 s. The next 24 calls, on a perfect link, all timed out. Its key blocked the lock for all others meanwhile. The same promise is broken.

It showed 4 times of 4, and still does at `c833b90f`. It passes with deadlines of 5 s, or with no late answer. It did not arise by chance in four blackouts with such deadlines.

**Cause.** `allowForReceipt` holds each call for 2 s if an earlier refusal is not known to have arrived. A call that ends sooner is not refused, so no new receipt is asked for, and the next call begins the 2 s again.

**Proposal.** Wait only within 2 s of the last refusal that was sent.

### 3. After a restore from a mirror, a holder that once waited was never named

The mirror had lost no write. The holder kept its lock, and its fenced writes applied. But for the 50 s that it was watched, with a TTL of 15 s, `leader` said "settling", Leader found none, and clientv3's read for the leader hung.
It showed 3 times of 3, and not for a holder that had never waited.

**Cause.** A win changes only a note, and a mirror's cuts carry only keys that have changed. [That is mended](../bugs/a-mirror-forgot-who-had-won-a-lock.md) in `c833b90f`, which passed 2 runs of 2.

### Small ones

- `export --requests` prints a stock client's deletion of `setpoints/7` as a `release`, and that of `setpoints/x` as a deletion. A registration under a lease's ID is an `acquire` with no key. A script that replays lost puts and deletions would skip both. 2 of 2.
- A client that polls once in the grace, and then only renews, blocks the lock by its ticket. The turn is promised. But the queue is empty, `leader` finds nobody, and deleting the prefix frees nothing, so an operator cannot tell which lease to revoke. 3 of 3.
- A Campaign that sends its key to the back with a new value puts it twice in one revision, first with the old value. Reads, Observe and the audit trail were right. 3 of 3.

One answer also changed for the worse, in one run. If a recipe's key exists and its lease is gone or another client's, the transaction now fails. It used to take its other branch.

## What held

Five runs had 4,392 holds of three locks. The clients were clientv3's mutex and election, the Lock and Election services, Python, and Go of both releases, each directly and through a gateway.
They met 20 blackouts, 7 returns to old disks, 5 restores, kills and pauses. One run was an upgrade from the last release under that load. Two had TLS with limited rights, and one an audit trail.

- No holds overlapped, tokens rose, and every kind of client won each lock again after the last fault.
- Holders asked who leads 3,598 times. In 22 of those the last release's Go client found nobody, once on replicas of its own release. The changelog already says to rebuild such programs. All other answers were right.
- 106 calls with four sets of limited rights, directly and through a gateway, showed no right gained over the last release.
- Python's holders learnt of a deleted key within 0.04 s, also after a blackout and a restore.
- 2,000 clients that polled one lock twice a second did no worse than with the last release. With 3,000 both releases refused most other writes. The machine was too busy for finer figures.

## The tests that changed

None became weaker than in the last release.

- Two expected failures became tests that pass, and a new one records what is left of the first.
- The one on a short TTL behind a far gateway is gone. It only counted steps, and the test that bounds those now allows two where it allowed four.
- The mutants `lk1` and `lk2` moved into the state machine, and name the same tests. Those two, `lk3` and `lk4` were all caught at `c833b90f`.
- The front ends' test group now opens its epochs under the current rules. So their tests no longer reach the search for the last loss that an upgraded group uses. The upgrade run did.

The test of a missed refusal gives its retry a long deadline on a direct connection, and so sees neither of the first two finds.

## The arguments

**A stock waiter must fail at each blackout.** This holds for elections, and for a mutex whose user compares with `IsOwner`. Both keep the first revision. It claims too much for other mutexes.
clientv3 3.7.4 does not export that revision, `Header()` comes from a read after the win, and `NewLocker` has no token. So the group could send a waiting mutex's key to the back, keep the old revision in its note, and answer its reads from the new place. That would spare `NewLocker` its panic.
But `IsOwner` would then fail for a true holder unless it too were translated, and a mutex's key must be told from a candidate's. It is a trade, and the page should say so. None of it was built.

**A lock cannot wait out a forgotten holder's longer TTL.** This holds for the default: old disks lose a remembered TTL with its holder, and a past hour's TTL would stop the lock after a plain power cut.
It overlooks a setting, off by default, for the least grace. Old data disks do not take the configuration back. Today only Go and `keelhaul lock` can ask for a longer grace.

**A lock of one key cannot be told from any other put.** This holds for the request alone. It overlooks that an operator could name the prefixes of such locks, as for audit trails. Only those puts would wait, after old disks too.

## Leads, only read

- A restore of the group's own backup knows which restored waiter had won since, but does not copy that. A stock holder then leads unnamed once the key before it has gone.
- If old disks lose a hold and a newer backup brings it back, the restore takes it for ended.
- A deletion of any key that ends in a number now reads the table of notes. A salvage may stop there if that chunk is lost.
- `export --requests` prints a Release that was spared, though it deleted nothing.
- A native Acquire whose call has the highest number makes the next number overflow. A stock deletion of that key would then be spared again and again.
- A numbered Go transaction with `If(lock.Held())` has a new flag, so its repeat after an upgrade of the client may count as a different request.

## Not tried

The C client, `keelhaul lock` under faults or in a control group, a reserve's takeover, an upgrade one machine at a time, far links, and nine replicas. Python's grpcio could not be installed, and HAProxy lacked a library.
