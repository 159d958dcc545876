# The journal

One file for each design decision: the problem, what was tried, the numbers, and what we got wrong. Figures are of
their day, and many were taken on a busy machine; [docs/PERFORMANCE.md](../docs/PERFORMANCE.md) has the current ones.
A seed names a run only for the commit at which it was found.

**The protocol**

- [Evidence is cheap, so check it at every use](01-evidence.md)
- [The log is a set of records, and there is one way to catch up](02-one-way-to-catch-up.md)
- [Bad memory is cured by replay, not by a reset](03-replay-before-reset.md)
- [Counters, epochs, and proof of a rollback](04-horizon-and-proof.md)
- [The Spin model: what to leave out, and what it found](05-spin-model.md)
- [Can the simulator fail?](06-mutants.md)
- [What a seed costs](80-what-a-seed-costs.md)
- [Seeds under strain](85-seeds-under-strain.md)

**State and disks**

- [The store: chunks that prove themselves](10-store.md)
- [The shelf: checkpoints with no manifest](11-shelf.md)
- [Repair: fetching pieces, and knowing when to stop](12-repair.md)
- [Damage that has the right hash, or no check at all](86-damage-with-the-right-hash.md)
- [History as an undo log](13-history.md)
- [Leases, sessions and resets in a machine with no clock](14-leases-and-sessions.md)
- [The log and the mark](15-log-and-mark.md)
- [Links and credentials](16-links-and-credentials.md)
- [The supervisor](17-supervisor.md)

**Clients and tools**

- [One client port](20-one-client-port.md)
- [Watches: one number for every way to fall behind](21-watches.md)
- [Hedging without storms](22-client-hedging.md)
- [What a client may say about a write, a lease and a lock](22-client-outcomes.md)
- [A benchmark that checks every answer, and is fair to etcd](23-benchmark.md)
- [Judging real groups](24-judging-real-groups.md)

**Speed, healing and running it**

- [The baseline](25-baseline.md)
- [A message costs far more than a byte in one](26-fewer-messages.md)
- [A hub that nobody has to trust](50-hub.md)
- [Four trade-offs, each built both ways](51-four-trade-offs.md): [who sends a batch](52-who-sends-a-batch.md),
  [reads](53-reads-on-one-replica.md), [when to apply](54-apply-after-commit.md) and [two syncs](55-two-syncs.md)
- [Four followers die, and the fifth asks one of them](56-four-followers.md)
- [One command for every check, and what real clients showed](30-checks-and-real-clients.md)
- [What a write costs](31-apply.md)
- [What a call costs at the edge](57-cost-of-a-call.md)
- [It was not the writing but the deleting](66-the-disk-and-the-tail.md)
- [Overloads and waves](58-overload.md)
- [Healing at full size](32-healing-at-full-size.md)
- [Healing with slack](48-healing-in-seconds.md)
- [Where a slow machine's thirty seconds went](67-loading-and-refilling.md)
- [Getting a checkpoint over a slow link](49-pursuit.md)
- [Rot outside the protocol](33-rot-outside-the-protocol.md)
- [Showing a repair: the log, the dashboard and the demo](34-showing-a-repair.md)
- [Limits that decide outcomes](35-limits-that-decide-outcomes.md)
- [A lease's time, through restarts](36-lease-time-through-restarts.md)
- [A collector that rots](37-a-collector-that-rots.md)
- [The replica that never saved again](38-the-replica-that-never-saved.md)
- [Rights in the certificate, owners in the state](40-rights.md)
- [A revocation that a reset cannot undo](41-revocation.md)
- [Whom to turn out](42-hostile-clients.md)
- [A backup that pins nothing, and a restore that is a reset](44-backup-and-restore.md)
- [What must not be healed: later formats, lost writes, and a seat that moves](45-formats-and-moves.md)
- [A watch that fell behind](70-a-watch-that-fell-behind.md)
- [A connection that hangs](71-a-connection-that-hangs.md)
- [Three wrong answers that an outsider found](68-what-a-stranger-found.md)
- [A refill on a slow link](63-refill-on-a-slow-link.md)
- [What an idle replica costs](64-what-an-idle-replica-costs.md)
- [Measuring on many machines, and a wrong answer that was the benchmark's](65-measuring-on-many-machines.md)
- [Late is not lost: a collapse on thin links](75-late-is-not-lost.md)
- [How far behind is still `serving`?](92-how-late-is-current.md)
