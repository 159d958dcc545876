# The journal

One page for each design decision: the problem, what was tried, the numbers, and what we got wrong. A page tells of
its own day, and ends with *Since then* if it has been overtaken. The numbers in the files' names are only names.

Figures are of their day, and many were taken on a busy machine; [PERFORMANCE.md](../docs/PERFORMANCE.md) has the current
ones. A seed names a run only for the commit at which it was found.

## Before you start

Read [ARCHITECTURE.md](../docs/ARCHITECTURE.md), which takes five minutes, and keep [the glossary](../docs/GLOSSARY.md) at
hand. Unless a page says otherwise, a group is nine replicas holding 2 GB, and *full load* is 50,000 operations a second of
`grid`, one of [the benchmark's mixes](../docs/GLOSSARY.md#measuring-and-testing). *The promise* is that all serve again
within 30 s of the last fault. *An audit* is a test of [the promises](../docs/PROMISES.md) by somebody who did not write the code.

For the ideas in half an hour, read these in order:

1. [Evidence is cheap](01-evidence.md), which all else rests on.
2. [One way to catch up](02-one-way-to-catch-up.md), and [the log and the mark](15-log-and-mark.md).
3. [Replay before reset](03-replay-before-reset.md), and [what comes after the largest counter](04-horizon-and-proof.md).
4. [Can the simulator fail?](06-mutants.md), and [what it still missed](85-seeds-under-strain.md).
5. [Late is not lost](75-late-is-not-lost.md), and [it was not the writing but the deleting](66-the-disk-and-the-tail.md): two
   hunts, from symptom to cause.

## Lessons that recur

- **State that is not kept cannot rot.** The best cure was usually to delete a field, or to derive it:
  [no cursors](02-one-way-to-catch-up.md), [no manifest](11-shelf.md), [no copies of the configuration](86-damage-with-the-right-hash.md).
- **A guard must not share state with what it guards.** A check on the collector [believed the collector](37-a-collector-that-rots.md).
  A hung connection is judged by [witnesses outside it](71-a-connection-that-hangs.md).
- **Sending again what is only late makes it later.** We learnt that in [a fleet of clients](22-client-hedging.md), in
  [an overload](58-overload.md), in [a refill](63-refill-on-a-slow-link.md), [between replicas](75-late-is-not-lost.md), and
  [once more in the client](94-the-client-on-thin-links.md).
- **The first guess at a cause was usually wrong.** We blamed [replay](48-healing-in-seconds.md), [syncs](66-the-disk-and-the-tail.md)
  and [signatures](80-what-a-seed-costs.md). A profile, or a page of Go that did one thing, settled each.
- **Test the tests.** [Wrong protocols](06-mutants.md), [a group that lies](23-benchmark.md) and
  [doctored records](24-judging-real-groups.md) show that a check can fail. Some, it turned out, could not.
- **Each way of looking finds its own bugs.** The [model](05-spin-model.md), the [simulator](02-one-way-to-catch-up.md),
  [real processes](33-rot-outside-the-protocol.md), [a stranger](68-what-a-stranger-found.md) and
  [plain reading](85-seeds-under-strain.md) each found some that the others had passed.
- **Noise can be larger than the effect.** So rivals took turns [within one run](51-four-trade-offs.md) or
  [as live processes](31-apply.md). We [nearly believed](57-cost-of-a-call.md#not-kept) a single run.

## The protocol

| page | what it found |
| --- | --- |
| [Evidence is cheap](01-evidence.md) | A keyed hash costs under 0.2 µs, so a signature can be checked at every use, and not just on arrival. |
| [One way to catch up](02-one-way-to-catch-up.md) | With records named by hash, five protocols become one. The bugs were where the log meets the checkpoint. |
| [Replay before reset](03-replay-before-reset.md) | Bad memory is cured from the replica's own disk, even on all nine at once, with no loss. |
| [Counters, epochs, and proof of a rollback](04-horizon-and-proof.md) | A counter beyond what a century could reach is void, and any replica may say so alone. |
| [One flip, with nobody to spare](97-nobody-to-spare.md) | Seeds that let a minority come to harm cannot see it harm itself. A stricter question found a dozen bugs. |
| [The shape of the core](98-the-shape-of-the-core.md) | A file for each word of the design. Equal traces made the move safe; it did not get shorter. |
| [Four followers die](56-four-followers.md) | With a bare majority left, asking a dead peer for one batch stalls everybody. Ask the leader. |
| [Late is not lost](75-late-is-not-lost.md) | Three loops of sending again made thin links collapse. Only a stream that has stopped is a reason to act. |

## State and disks

| page | what it found |
| --- | --- |
| [The store](10-store.md) | Chunks of 4 KiB under a tree of fixed shape can be proved at each use, in 1.1 times the data's memory. |
| [The shelf](11-shelf.md) | Checkpoints need no manifest: a root is held when a walk from it finds every piece. |
| [The log and the mark](15-log-and-mark.md) | One flipped bit costs one record, and the mark never goes back quietly. |
| [History as an undo log](13-history.md) | Keeping the values that were replaced stores none twice, and gives transactions their rollback. |
| [Leases, sessions and resets with no clock](14-leases-and-sessions.md) | Leases end by a majority's vote, and a session refuses what it has forgotten. |
| [A lease's time, through restarts](36-lease-time-through-restarts.md) | "At least this long has passed" stays true for ever, so ages can be replicated without a clock. |
| [Limits that decide outcomes](35-limits-that-decide-outcomes.md) | A quota read from a file made a replay differ. Settings belong in the state. |
| [Backup and restore](44-backup-and-restore.md) | A backup of its last moment pins nothing, and a restore is an ordinary reset. |
| [What must not be healed](45-formats-and-moves.md) | A later format must be told from rot, and superseded writes are kept aside. |

## Healing

From *Healing at full size* to *A slow machine's thirty seconds* is one story, in this order.

| page | what it found |
| --- | --- |
| [Repair](12-repair.md) | Fetching what is missing is easy. Concluding that nobody has it takes two fruitless rounds. |
| [Healing at full size](32-healing-at-full-size.md) | What passed at 1 GB took 40 s at 2: page faults, and searching garbage. |
| [Healing with slack](48-healing-in-seconds.md) | The seconds were not in replay, but in fresh memory, cold peers and an old disk. |
| [The replica that never saved again](38-the-replica-that-never-saved.md) | One that missed a checkpoint had more to write for the next, and missed that too. |
| [A slow machine's thirty seconds](67-loading-and-refilling.md) | A second of loading costs more than one and a half, and checkpoints can hurt the one they are for. |
| [A refill on a slow link](63-refill-on-a-slow-link.md) | It never healed at all, for four causes, each hidden by the one before. |
| [Getting a checkpoint over a slow link](49-pursuit.md) | A replica that fetches the newest never gets any, so it settles on one. |
| [Damage with the right hash](86-damage-with-the-right-hash.md) | A flip in mid-write is hashed as good, and copies of the configuration were checked by nobody. |
| [Showing a repair](34-showing-a-repair.md) | The log, the dashboard and the demo print one story, so none can say what no replica said. |
| [How far behind is still `serving`?](92-how-late-is-current.md) | A word that flickered was right. A good copy that lags now gets a second's grace, and no state is silent. |

## Rot outside the protocol

| page | what it found |
| --- | --- |
| [The supervisor](17-supervisor.md) | Two processes replace each other, and a crash of the supervisor is turned into a hang. |
| [Rot outside the protocol](33-rot-outside-the-protocol.md) | One replica's rot stranded another. Each now uses, every two seconds, what it needs only on a bad day. |
| [A collector that rots](37-a-collector-that-rots.md) | One bad size turns Go's collector off, so memory is judged from outside. |
| [A connection that hangs](71-a-connection-that-hangs.md) | Rot in gRPC is found by what the client sees. Some connections answer, but only with errors. |
| [A replay that made things up](99-replay-on-a-gap.md) | Replaying a log on a state with a gap is not a lesser truth but another history. It now stops at the gap. Three wrong guesses at why it was slow. |
| [Three wrong answers that an outsider found](68-what-a-stranger-found.md) | A watch went back, an index fell, and an epoch's record was untrue. |

## Clients

| page | what it found |
| --- | --- |
| [One client port](20-one-client-port.md) | gRPC and JSON share it at no cost. Comparing with etcd found bugs in both. |
| [Watches](21-watches.md) | One number covers all four ways to fall behind. |
| [A watch that fell behind](70-a-watch-that-fell-behind.md) | Scanning history is cheap and making events is not. We had saved on the wrong one. |
| [What a client may say](19-client-outcomes.md) | An outcome is unknown only if a copy may have run, and a renewed lease does not prove a lock. |
| [Hedging without storms](22-client-hedging.md) | Copy one late call, not all; and let a replica say that it is only waiting for an election. |
| [Megabytes on thin links](93-megabytes-on-thin-links.md) | Let the links say when they have room, keep their queues short, and do not fetch what is half-way here. |
| [The client on thin links](94-the-client-on-thin-links.md) | Large calls must be judged by their own pace, and a client that has fled should soon go back. |
| [Overloads and waves](58-overload.md) | Refusing cost nearly as much as serving, and clients' retries made the rest of the collapse. |

## Security

| page | what it found |
| --- | --- |
| [Links and credentials](16-links-and-credentials.md) | Each class of traffic has its own connection, and certificates never expire. |
| [Rights](40-rights.md) | They live in the certificate, where they can neither rot nor be lost in a reset. |
| [Revocation](41-revocation.md) | A signed list is evidence wherever it turns up, so one replica can bring it back. |
| [Whom to turn out](42-hostile-clients.md) | Limits that stand alone multiply to terabytes. Charge each connection, and close the one that holds most. |

## Speed

| page | what it found |
| --- | --- |
| [The baseline](25-baseline.md) | The first whole version used 22 cores at 10,000 operations a second, and 24 at 50,000. |
| [Fewer messages](26-fewer-messages.md) | A message costs far more than a byte in one, so a replica speaks once an interval. |
| [A hub that nobody has to trust](50-hub.md) | Signed words may go through the leader. That saved a quarter, where we expected half. |
| [Four trade-offs, each built both ways](51-four-trade-offs.md) | The method and the table for the next four. |
| [Who sends a batch](52-who-sends-a-batch.md) | Neither way won: small ones go through the leader, and large ones direct. |
| [Reads on one replica](53-reads-on-one-replica.md) | One replica with a proof beats all of them executing, by 236,000 to 182,000 a second. |
| [Apply after commit](54-apply-after-commit.md) | Saving a round gained next to nothing, since that round has no disk in it. |
| [One sync or two](55-two-syncs.md) | One is a little quicker, and can lose a write without a trace. |
| [What a write costs](31-apply.md) | Proving a chunk once for each entry, and a deeper index, took a third off. Prefetching did not pay. |
| [What a call costs at the edge](57-cost-of-a-call.md) | Cache misses and packets, not instructions. Profile-guided optimisation gave under 3%. |
| [The disk and the tail](66-the-disk-and-the-tail.md) | It was not the writing of checkpoints but the deleting of old files that held up the log. |
| [What an idle replica costs](64-what-an-idle-replica-costs.md) | An eighth of a core, nearly all of it waking up. Left as it is. |

## Testing and measuring

| page | what it found |
| --- | --- |
| [The Spin model](05-spin-model.md) | Without channels it is small enough to try every run. It found two flaws in the protocol. |
| [Can the simulator fail?](06-mutants.md) | 45 wrong protocols are all caught, and they showed tests that had quietly stopped testing. |
| [What a seed costs](80-what-a-seed-costs.md) | A seed of nine went from 793 ms to 504, far from the 60 that we wanted; and one heap kept 32 cores from helping. |
| [Seeds under strain](85-seeds-under-strain.md) | What makes a seed cheap hid three bugs from eighty thousand of them. |
| [Small groups find more](96-small-groups-find-more.md) | Half a minute of groups of one showed that an epoch could be used twice. |
| [Judging real groups](24-judging-real-groups.md) | The judge is a pure function of a record, and a check that saw nothing fails. |
| [One command for every check](30-checks-and-real-clients.md) | Fresh seeds earn their place, and real clients needed no change. |
| [A benchmark that checks every answer](23-benchmark.md) | 24 bytes a key are enough to catch a stale read, with no history. |
| [Measuring on many machines](65-measuring-on-many-machines.md) | A write that timed out can land long after its process has gone. |
