# The journal

Each page records one design decision. Its title states the decision, and it opens with the date and five paragraphs:
**Problem**, **How we knew**, **Options**, **Choice** and **Wrong guesses**. Where nothing was recorded, the page says
so. The details and the failures follow.

A page describes its own day, and has a paragraph *Since then* if it has been overtaken. Many figures were taken on a
busy machine, and [PERFORMANCE.md](../docs/PERFORMANCE.md) has the current ones. A seed names a run only for the commit
at which it was found.

[bugs/](bugs/README.md) has a page for each bug that was found after the design had settled, and
[results/](results/README.md) one for each recorded run. [impossible/](impossible/README.md) argues which faults have no fix.

## Start here

Read [ARCHITECTURE.md](../docs/ARCHITECTURE.md) first, and keep [the glossary](../docs/ARCHITECTURE.md#glossary) and [the terms
below](#terms) at hand. Then, for the main ideas in half an hour:

1. [Check signatures at every use](protocol/check-signatures-at-every-use.md), which everything else rests on.
2. [One way to catch up](protocol/catch-up-by-fetching-records-by-hash.md), [the log and the
   mark](storage/keep-the-mark-apart-from-the-log.md), and [a vote does not outlive a
   boot](protocol/a-vote-does-not-outlive-a-boot.md).
3. [Repair memory by replay](protocol/repair-memory-by-replay.md), and [what comes after the largest
   counter](protocol/counters-beyond-a-horizon-are-invalid.md).
4. [Test the simulator with mutants](testing/test-the-simulator-with-mutants.md), and [what it still
   missed](testing/run-some-seeds-under-heavy-load.md).
5. [Send again only when a stream has stopped](protocol/resend-only-when-a-stream-has-stopped.md), and [overwrite old
   segments](speed/overwrite-old-segments.md): two investigations, from symptom to cause.

## Lessons that recur

- **State that is not kept cannot be corrupted.** The best fix was usually to delete a field, or to derive it: [no
  cursors](protocol/catch-up-by-fetching-records-by-hash.md), [no manifest](storage/checkpoints-have-no-manifest.md),
  [no unchecked copies of the configuration](healing/a-malformed-chunk-counts-as-corrupt.md).
- **A guard must not share state with what it guards.** A check on the garbage collector [believed the
  collector](process/the-supervisor-judges-the-workers-memory.md). A hung connection is [judged from
  outside](process/judge-a-connection-from-outside.md).
- **Sending again what is only late makes it later.** We learnt that in [a fleet of
  clients](clients/hedge-one-late-call.md), in [an overload](clients/refuse-early-and-limit-retries.md), in [a
  refill](healing/one-log-fetch-at-a-time-in-a-refill.md), [between
  replicas](protocol/resend-only-when-a-stream-has-stopped.md), and [once more in the
  client](clients/time-large-calls-apart-and-return-home-early.md).
- **The first guess at a cause was usually wrong.** We blamed [replay](healing/reserve-memory-and-read-in-bulk.md),
  [syncs](speed/overwrite-old-segments.md) and [signatures](testing/run-a-simulator-process-on-each-core.md). A profile,
  or a page of Go that did one thing, settled each.
- **Test the tests.** [Wrong protocols](testing/test-the-simulator-with-mutants.md), [a group that
  lies](testing/the-benchmark-checks-every-answer.md) and [doctored
  records](testing/record-first-and-judge-afterwards.md) show that a check can fail. Some checks, it turned out, could
  not.
- **Each way of looking finds its own bugs.** The [model](testing/model-the-protocol-without-channels.md), the
  [simulator](protocol/catch-up-by-fetching-records-by-hash.md), [real processes](process/probe-what-is-rarely-used.md),
  [an outside tester](process/checksum-a-watchers-position.md) and [plain
  reading](testing/run-some-seeds-under-heavy-load.md) each found some that the others had passed.
- **Noise can be larger than the effect.** So rival versions took turns [within one
  run](speed/build-four-trade-offs-both-ways.md) or [as live processes](speed/verify-a-chunk-once-for-each-entry.md). We
  [nearly believed](speed/cut-cache-misses-and-packets.md#not-kept) a single run.

## The protocol

| decision | what we found |
| --- | --- |
| [Sign with a cheap keyed hash, and check the signature at every use](protocol/check-signatures-at-every-use.md) | A keyed hash costs under 0.2 µs, so a signature can be checked at every use, and not just on arrival. |
| [A replica catches up in only one way: it fetches records by hash](protocol/catch-up-by-fetching-records-by-hash.md) | With records named by hash, five protocols become one. The bugs were where the log meets the checkpoint. |
| [Corrupt memory is repaired by replay from the local disk, not by a reset](protocol/repair-memory-by-replay.md) | Each replica repairs its memory from its own disk, even all nine at once, with no loss. |
| [A counter beyond the horizon is invalid wherever it is seen](protocol/counters-beyond-a-horizon-are-invalid.md) | A counter beyond what a century could reach is invalid, and any replica may decide that alone. |
| [An era that would be ahead of the clock waits for its second](protocol/an-era-waits-for-the-clock.md) | Quick resets ran ahead of the clock, and an epoch was used twice. |
| [A vote does not outlive a boot](protocol/a-vote-does-not-outlive-a-boot.md) | One old disk and four slow boots could lose a confirmed write. |
| [The default for `old_disks` stays at 2 of nine](protocol/the-default-for-old-disks-stays-at-two.md) | Each step up in the setting multiplies the waiting after blackouts by three or more. [Overturned](protocol/the-default-for-old-disks-is-the-largest-minority.md). |
| [The default for `old_disks` is the largest minority](protocol/the-default-for-old-disks-is-the-largest-minority.md) | No minority may cost a write, so after a blackout the group waits for every machine. |
| [A reset waits for each absent replica, and yields to survivors until it has a seal](protocol/a-reset-waits-for-each-absent-replica.md) | A pause of 3 s in the only survivor had cost over half of the keys. |
| [A reset compares a complete older state with a damaged newer one, and vouches only for what is sealed](protocol/a-reset-compares-before-it-salvages.md) | Sizes do not say which state loses less. Comparing the keys does. |
| [A salvage stops its replay at the first access to lost data](protocol/a-salvage-stops-replay-at-the-first-gap.md) | Replaying a log on a state with a gap produces a history that never happened. |
| [Every roll call opens an epoch](protocol/every-roll-call-opens-an-epoch.md) | Old disks force a loss, but not silence. Whatever announces every loss must speak at every blackout. |
| [`go-on` is a signed order for one wait](protocol/go-on-is-a-signed-order-for-one-wait.md) | The operator supplies the one fact that the group cannot learn. With the dead counted as damaged, no new rule is needed. |
| [Last words shorten a roll call](protocol/last-words-shorten-a-roll-call.md) | What a warned machine writes stays true on any old disk. Five seats were too few to show two of the ways to get it wrong. |
| [Revisions keep to 14 digits, on one line for all groups](protocol/revisions-keep-to-14-digits.md) | A line from each group's founding would have let a restore give fencing tokens out again. |
| [A reset goes on from all that the disk has](protocol/a-reset-goes-on-from-all-that-the-disk-has.md) | Two resets lost writes that were whole on every disk. |
| [An era that is ahead of the clock still moves with it](protocol/an-era-that-is-ahead-moves-with-the-clock.md) | One more than the last is a number that old disks repeat. No rule always rises, but one nearly always differs. |
| [An epoch ends in four random digits](protocol/an-epoch-ends-in-random-digits.md) | The same disks and the same clocks gave the same epoch, and hid a loss. |
| [The last epoch is kept beside the keys](protocol/the-last-epoch-is-kept-beside-the-keys.md) | A sealed entry cannot be invented by one file. A fixed ceiling would put every blackout ahead of the clocks. |
| [A roll call vouches only for seals](protocol/a-roll-call-vouches-only-for-seals.md) | Catching up needs no leader, so a head is not an acknowledgement. |
| [A second fault must not block a roll call, or hurry a reset](protocol/a-second-fault-must-not-block-a-roll-call-or-hurry-a-reset.md) | A roll call needs every replica, so one slow disk after a power cut stopped the group. |
| [Verify the replica's own memory before any step that cannot be undone](protocol/verify-memory-before-irreversible-steps.md) | Seeds that let a minority be damaged cannot see it damage itself. A stricter test found a dozen bugs. |
| [A follower asks the leader first for a missing batch](protocol/ask-the-leader-for-a-missing-batch.md) | With a bare majority left, asking a dead peer for one batch stalls the group. |
| [Send again, or fetch, only when a stream has stopped](protocol/resend-only-when-a-stream-has-stopped.md) | Three loops of sending again made slow links collapse. |
| [The consensus package has one file for each concept](protocol/one-file-for-each-concept.md) | Equal traces made the move safe. The code did not get shorter. |
| [A batch's number is never used again](protocol/a-batchs-number-is-never-used-again.md) | Naming the predecessor by hash would not have ended the known issue. |
| [One value answers every question of quorum, for up to twelve seats](protocol/one-membership-and-twelve-seats.md) | It also says how each later change fits format 3. |
| [Members change by manifests that the authority signs](protocol/members-change-by-signed-manifests.md) | A change is one election. The assumption that we began with was too weak. |
| [The proof keeps only the argument](protocol/the-proof-keeps-only-the-argument.md) | What it leaves out, and the work that the design builds on. |
| [The authority keeps only a manifest that a member has taken](protocol/the-authority-keeps-only-what-a-member-took.md) | Two interrupted commands could lose writes. What is left needs two partitions too. |
| [Members pledge themselves to a change](protocol/members-pledge-themselves-to-a-change.md) | A record beside the keys outlives a lossy epoch, so no rival is signed, and the operator has no new step. |
| [A replica keeps its manifest beside its keys](protocol/a-replica-keeps-its-manifest-beside-its-keys.md) | With the data, two wipes of five revive the first three. |
| [A name is a seat, and a tenure tells its holders apart](protocol/a-name-is-a-seat.md) | Twelve names last for ever, and `[[replicas]]` stays. |
| [Each part of the consensus node writes only itself](protocol/each-part-writes-only-itself.md) | From 211 methods on one type to 68, with a test as the guard and equal traces as the evidence. |
| [A reserve bears its group's id, and its clock leads by 30 days](protocol/a-reserve-bears-its-groups-id.md) | Clients already refuse a lower stamp, so they needed no new rule. Formats 6 and 7 never talk, and an upgrade stalls once. |
| [An entry names its rules, and a link names their fingerprint](protocol/an-entry-names-its-rules.md) | Two builds of format 7 connected, and then applied a large deletion differently. |
| [The reserve does not retire the old site by itself](protocol/the-reserve-does-not-retire-the-old-site.md) | An old site that returns serves until it has the order to retire, and only a running `keelhaul retire` offers that. |
| [A mirror has no sum over its values](protocol/a-mirror-has-no-sum-over-its-values.md) | A restore checks each piece against the group's checksum, that the pieces' cursors meet, and that the result has the group's count and size. |

## Storage and state

| decision | what we found |
| --- | --- |
| [The store keeps records in chunks of 4 KiB, under a hash tree of fixed shape](storage/keep-state-in-chunks-under-a-fixed-tree.md) | Every chunk can be verified at each use, in 1.1 times the data's memory. |
| [Checkpoints have no manifest: a checkpoint is held when a walk from its root finds every blob](storage/checkpoints-have-no-manifest.md) | Swapped, old or foreign files are then just more blobs. |
| [The log is a set of records, and the mark is kept apart from it in two pairs of slots](storage/keep-the-mark-apart-from-the-log.md) | One flipped bit costs one record, and the mark never goes back unnoticed. |
| [A start reads a table for each full segment of the log, and searches only the last segment](storage/a-start-reads-tables-in-place-of-the-log.md) | A start reads 25 MB of the log in place of 453, and no record counts as missing on a table's word. |
| [A replica starts cold, from a map, and reads each chunk when it is needed](storage/start-cold-from-a-map.md) | The store can block on a miss, so the state machine need not know of it. |
| [A changed chunk is saved as a patch, which names the chunk below it by hash](storage/save-patches-and-not-whole-chunks.md) | The files take 5.5 bytes for a changed byte, from 8.9. A patch that proves itself costs 80 bytes, and not 12. |
| [Checkpoints stay at a fortieth of the state, and reach the device in small writes](storage/what-a-changed-byte-costs-the-disk.md) | Savepoints set the wear, and checkpoints hardly do. Overturned by the next two. |
| [Saves get only what the log leaves of a slow disk](storage/saves-get-what-the-log-leaves.md) | A throttled disk takes a burst at once, and then stops the log. Small writes do not help there. |
| [The cursor takes its chunks from memory, and busy chunks have files of their own](storage/the-cursor-reads-from-memory.md) | The cleaner reads nothing, and the checkpointer takes little over half the time. |
| [A replica saves a sealed state for itself after every few thousand changed chunks](storage/save-a-sealed-state-every-few-thousand-chunks.md) | The replay was 16 s of a cold start's 20. |
| [A state that goes wrong is resumed from its savepoint, in the memory that it had](storage/resume-a-wrong-state-from-its-savepoint.md) | Nearly all the right bytes are in the wrong state. |
| [Cold chunks are read abreast, and warming is paced by means](storage/read-cold-chunks-abreast.md) | The state machine waited for the disk thousands of times a second. |
| [Warming leaves requests their share of the disk, and cold chunks do not cross the links](storage/warming-leaves-requests-their-share-of-the-disk.md) | The disk alone allows about 95% of the load at 15 s. Sending chunks ahead of writes was built, and not kept. |
| [History is an undo log: it keeps the values that writes replaced](storage/history-is-an-undo-log.md) | It stores no value twice, and gives transactions their rollback. |
| [A lease ends by a majority's vote, and a session refuses what it has forgotten](storage/leases-end-by-majority-vote.md) | No single clock can end a lease, and no late retry is applied twice. |
| [The ages of leases are replicated, in cohorts, so that they survive a restart](storage/replicate-the-ages-of-leases.md) | "At least this long has passed" stays true for ever, so ages can be replicated without a clock. |
| [Leases' time stands still while many holders are overdue at once](storage/time-stands-still-while-many-holders-are-missing.md) | One piece of evidence covers every way of not being heard. The last to return needs a rule of its own. |
| [All replicas claim on one beat, and one entry takes their claims](storage/one-entry-takes-all-claims.md) | The log itself gives a common clock, which the clocks of the day do not. |
| [A lease's time is bought by the replica's own claims](storage/a-replicas-own-claims-buy-a-leases-time.md) | A claim goes the way of a renewal, so it tells service from an outage. |
| [Where a history's bytes cannot tell, take the safe reading](storage/a-history-with-a-hole-gets-the-safe-reading.md) | A needless warning is cheaper than three clever names. |
| [Limits that decide a request's outcome live in the replicated state](storage/limits-live-in-the-replicated-state.md) | A quota read from a file made a replay differ. |
| [The state machine is made of parts that own their tables, and share one transaction](storage/split-the-state-machine-into-parts.md) | 292 methods became 36, with the same roots and charges. Only a salvage knows about guesses. |
| [A backup pins nothing, and a restore is a reset](storage/backups-pin-nothing-and-a-restore-is-a-reset.md) | A backup that shows its last moment needs no snapshot. |
| [A restore opens its epoch above the backup's, and checks the content first](storage/a-restore-opens-its-epoch-above-the-backups.md) | A backup from a group with fast clocks could not be restored anywhere. |
| [A mirror is one chain of pieces, and its bases are read between its cuts](storage/a-mirror-is-a-chain-of-pieces.md) | It changes no format, and finds its own damage with no key. |
| [A later format is never repaired: its version is under a keyed checksum](storage/never-repair-a-later-format.md) | A plain version field would let one flipped bit stop a replica for ever. |
| [Format 2 opens in place, and nothing is converted](storage/format-2-opens-in-place.md) | Accepting both versions was not enough: a start would have rewritten all four slots of the mark at once. |
| [A superseded checkpoint stays in the checkpoint store, and a file with its log keeps it there](storage/keep-a-superseded-checkpoint-in-place.md) | Four complete copies of the data had been deleted in favour of an empty state. |
| [A quiet group makes no claims for leases that are renewed on time](storage/a-quiet-group-makes-no-claims.md) | Slower claims could not reach the aim. Three other things went by claims, and would have stood still. |
| [Files out of reach are a machine that is off](storage/files-out-of-reach-are-a-machine-that-is-off.md) | Serving below a missing mount caused four bugs, and is withdrawn. A process keeps its directories, and another volume means a boot. |
| [The group's stamps order a mirror's cuts, and a clock only labels them](storage/stamps-order-a-mirrors-cuts.md) | One machine's clock, and numbers that were unique on one disk, decided which cut a restore took and which files were dropped. |
| [A cold key holds up only its own request](storage/a-cold-key-holds-up-only-its-own-request.md) | After a power cut of nine cheap machines under `grid` at 2 GB, half of the load still failed two minutes later, though a disk reads the whole state in one. |
| [Leases wait for whoever is turned away, in a fleet of any size and under any name](storage/wait-for-whoever-is-turned-away.md) | Time stood still only if 100 names were overdue. |

## Healing

The second to fifth pages follow one effort to meet the promise of 30 s, in this order.

| decision | what we found |
| --- | --- |
| [A blob counts as lost only after two rounds in which every peer refuses it](healing/two-failed-rounds-before-a-blob-is-lost.md) | Fetching what is missing is easy. Concluding that nobody has it is not. |
| [Preload chunks while they are fetched, and search garbage files later](healing/preload-chunks-during-a-fetch.md) | What passed at 1 GB took 40 s at 2, in page faults and in searching garbage. |
| [To heal in seconds, reserve memory at the start and read cold files in bulk](healing/reserve-memory-and-read-in-bulk.md) | The seconds were not in replay, but in fresh memory, cold caches and an old disk. |
| [The leader delays a checkpoint for a replica that is still saving the last](healing/wait-for-a-replica-that-is-still-saving.md) | A replica that missed one checkpoint had more to write for the next, and missed that too. |
| [Load a checkpoint in the order of the disk, and put off checkpoints that would slow a refill](healing/load-checkpoints-in-disk-order.md) | On a slow machine a second of loading costs more than one and a half. |
| [Replicas that refill from one source divide the chunks among themselves, in one order](healing/fetchers-divide-the-chunks-among-themselves.md) | Three wrong guesses at why eight replicas refilled slowly from one. Printing the queues found the cause. |
| [A replica that is being refilled has one fetch of the log outstanding at a time](healing/one-log-fetch-at-a-time-in-a-refill.md) | On a slow link a refill never ended, for four causes, each hidden by the one before. |
| [A slow fetcher settles on one checkpoint, and its peers keep that checkpoint](healing/settle-on-one-checkpoint-to-fetch.md) | A replica that always fetches the newest checkpoint never completes any. |
| [A refill is served from memory, compressed, and with two requests waiting at each source](healing/refill-from-memory-in-the-links-spare-time.md) | The fetcher cannot keep a queue short, but the transport can. |
| [A reset's refill is left as it is](healing/a-resets-refill-is-left-as-it-is.md) | The first fetcher's link is already full. Two remedies were not kept. |
| [Repairs rest together, to tell a busy machine's delays from their own queue](healing/repairs-rest-together.md) | On a busy machine a refill took ten times its floor. A connection that measures alone takes the others' queue for the machine's. |
| [A malformed chunk counts as corrupt, and no copy of the configuration goes unchecked](healing/a-malformed-chunk-counts-as-corrupt.md) | A bit that flips during a write is hashed as good. |
| [A checkpoint that nobody can load counts as lost](healing/a-checkpoint-that-nobody-can-load-is-lost.md) | Every hash can be right while the chunks' ranges overlap. |
| [The log, the dashboard and the demo show the same events](healing/one-event-log-for-every-display.md) | None of the three can say what no replica said. |
| [On the dashboard, red is for what needs a person](healing/red-is-for-what-needs-a-person.md) | A loss stays until each browser acknowledges it. |
| [A prefix is restored by ordinary writes](healing/restore-a-prefix-by-ordinary-writes.md) | It needs no epoch and no new request. A backup counts only once its client has saved it. |
| [A replica that only lags says `serving` for one more second](healing/a-lagging-replica-gets-a-second-of-grace.md) | A state that flickered was reported rightly. Now every state is logged. |
| [One flipped bit is mended where it lies, and the scrub goes in order of key](healing/mend-a-bit-where-it-lies.md) | The scrub's cost was not hashing, but cache misses in the index. |

## Corruption outside the protocol

| decision | what we found |
| --- | --- |
| [The supervisor and the worker replace each other](process/supervisor-and-worker-replace-each-other.md) | A crash of the supervisor is turned into a hang, which the worker can repair. |
| [A seat's first bundle takes the mark with it](process/a-bundle-takes-the-mark-with-it.md) | A mark that is used twice is an old disk, so it is in one place at a time. |
| [Each worker probes, every two seconds, what it would otherwise use only rarely](process/probe-what-is-rarely-used.md) | Hidden corruption in the leader kept a healthy replica out of the group. |
| [The supervisor judges the worker's memory, because the garbage collector can be corrupted](process/the-supervisor-judges-the-workers-memory.md) | One bad size turns Go's garbage collector off. |
| [A connection is judged by what its client sees, with checks that share none of its state](process/judge-a-connection-from-outside.md) | Corrupt gRPC connections hang, or answer only with errors. |
| [The numbers that say which events a watcher is owed have checksums](process/checksum-a-watchers-position.md) | An outside tester found a watch that went back, an index that fell, and an untrue record of an epoch. |
| [Tell an edit from damage by its shape, and keep spare copies of the configuration and keys](process/tell-an-edit-from-damage-by-its-shape.md) | Of the single-bit flips in a replica's configuration and keys, 65% kept it from starting. |
| [A few changed bytes in a configuration are damage, unless they are a number or the files have moved](process/a-few-changed-bytes-are-damage-unless-they-are-a-number.md) | A random byte passed for an edit, and an ignored edit of a path emptied a group. |

## Clients

| decision | what we found |
| --- | --- |
| [A gateway is the replica's own front end, over one link to one replica](clients/a-gateway-is-a-front-end-with-no-replica.md) | Clients that never connect again never show their seals, so the gateway must. |
| [A gateway answers no renewal by itself, so a long outage is a wave of handshakes](clients/a-gateway-answers-no-renewal-by-itself.md) | A client that waits 5 s leaves, whatever is kept open for it. |
| [A far gateway keeps a second link warm](clients/a-far-gateway-keeps-a-link-warm.md) | Over 600 ms, no controller of 200 connects again when its replica stops. 80 did. |
| [gRPC and JSON share one client port, sorted by a peek at the socket](clients/grpc-and-json-share-one-port.md) | Sharing costs gRPC nothing. Comparing with etcd found bugs in both systems. |
| [One number covers every way in which a watcher can fall behind](clients/one-number-tracks-a-lagging-watcher.md) | There are four ways to fall behind, and one way to catch up. |
| [A watch outlives a roll call's epoch, unless it has seen a revision in the gap](clients/a-watch-outlives-a-roll-call-unless-it-saw-the-gap.md) | Also: what pages, once every blackout opens an epoch. |
| [One goroutine reads filtered history for all watchers that are behind](clients/read-history-once-for-all-lagging-watchers.md) | Scanning history is cheap and making events is not. We had saved on the wrong one. |
| [The client calls a write's outcome unknown only if a copy may have run](clients/an-outcome-is-unknown-only-if-a-copy-may-have-run.md) | Also: a renewed lease does not prove a lock. |
| [The group keeps each producer's latest write, in a pool that fits a backup's last page](clients/keep-each-producers-latest-write.md) | A bound on the pool made a backup under load trivial. Stock clients name a producer by a comparison. |
| [An audited write is turned down, and sent again with a name and a time](clients/label-a-write-only-when-the-state-asks.md) | No replica needs a copy of the audited prefixes, and other writes pay nothing. `top` counts only while somebody asks. |
| [The clients for Python and C are thin, pass Go's cases, and date a value only by a read](clients/three-clients-pass-one-set-of-cases.md) | A heartbeat can wait in a buffer, so it dates nothing. libcurl repeats a POST by itself. |
| [A transaction asks for 1,000 operations by a flag that no earlier log can hold](clients/many-keys-change-by-a-flag-that-no-old-log-has.md) | A higher limit would have replayed old refusals as successes. Also: who leads. |
| [A client shows the checksum of the members that it knows](clients/clients-follow-their-group.md) | Learnt addresses may be useless, and given ones dead for good. |
| [An idle watch hears one heartbeat in five seconds](clients/an-idle-device-hears-less.md) | Half the traffic went. A renewal over HTTP is still twice what the target allows. |
| [Keelhaul's own API is also served as plain HTTP and JSON, on net/http](clients/an-api-for-curl.md) | A heartbeat is of use only if every silence is a failure, and three were not. A write costs 1.5 times gRPC's, and a read a little over twice. |
| [Each hold of a Lock has its own key](clients/each-hold-of-a-lock-has-its-own-key.md) | The server chooses what an Unlock names, so a late one can be made harmless. |
| [A stale key in a lock's queue is created anew, and never just deleted](clients/a-stale-key-is-created-anew.md) | Our own deletion gave a lock two holders. Exclusion comes before a rising token. |
| [No call wins by a stale key](clients/no-call-wins-by-a-stale-key.md) | Letting a holder keep its lock took a contest, and still gave two holders. |
| [Lock and Campaign wait out a loss before they queue](clients/lock-and-campaign-wait-out-a-loss-before-they-queue.md) | A restore gave a lock two holders. A wait at the head would leave keys behind. |
| [The client hedges one late call, not every late call](clients/hedge-one-late-call.md) | A thousand clients made eight thousand connections in one election. |
| [The client times large calls separately, and returns to its first replica as soon as a probe succeeds](clients/time-large-calls-apart-and-return-home-early.md) | Copies of large calls kept a bulk load from finishing, and clients gathered on a few replicas. |
| [The client's patience follows the wait that it has measured, and its copies back off](clients/patience-follows-the-measured-wait.md) | A fixed 25 ms made a fleet collapse a healthy group. A fixed 300 ms kept clients on slow replicas. |
| [A large write waits until the links have room for it](clients/large-writes-wait-for-the-links.md) | Keep the links' queues short, and do not fetch what is half received. |
| [In an overload, refuse a call at its headers, and limit the retries that refusals invite](clients/refuse-early-and-limit-retries.md) | Refusing cost nearly as much as serving, and clients' retries made the rest of the collapse. |
| [The clients of one process take turns to connect](clients/clients-of-a-process-take-turns-to-connect.md) | Each late call began a handshake, which made the next call late. |
| [Bear a long queue while it may pass, and keep it short in an overload](clients/bear-a-queue-until-it-lasts.md) | Retries and copies kept a group behind for good, and one fixed aim throttled a slow group. |
| [One rule for overload: a call's age, and the work ahead of it, must fit a budget](clients/one-rule-for-overload.md) | The real queue was in the sockets. A slow group and a full one look the same until the queue is drained. |
| [A wave of reconnects must not feed itself](clients/a-wave-must-not-feed-itself.md) | On separate machines, five survivors lost their own 50,000 clients. |
| [Drain the queue to a third whenever waits stay near the budget](clients/drain-a-third-of-the-queue.md) | A group whose own delay was about the budget never left an overload. |
| [Do not let the excess wait in its client](clients/let-the-excess-wait-in-its-client.md) | Limits on streams saved packets, but no more calls were prompt, and stalls lasted longer. |
| [In an overload, a client repeats only one call for every ten answers](clients/repeat-a-tenth-of-calls-in-an-overload.md) | No limit within one client bounds a fleet of processes. |
| [While its home is at work, a Go client makes one connection at a time](clients/make-few-connections-in-an-overload.md) | An overload makes a whole fleet's calls late at once, and every scout was a handshake. |
| [In an overload, admit what the group can serve in 120 ms](clients/admit-what-can-be-served-in-120-ms.md) | The quickest batch said little about the rest, whose clients sent copies. |
| [A replica measures its lag by the clock, and then sends its clients away](clients/measure-lag-by-the-clock.md) | A starved process loses the ticks and polls that it would count. |
| [A full port refuses the newcomer](clients/a-full-port-refuses-the-newcomer.md) | In a fleet, a client that is evicted comes back and evicts the next. |
| [A connection is charged what it uses](clients/charge-a-connection-what-it-uses.md) | A replica was full with half of its room unused. |
| [Handshakes take the time that is left](clients/handshakes-take-the-time-that-is-left.md) | A wave took half of a core from those who were connected, and spent it on clients that had left. |
| [A port's tickets outlive a restart](clients/tickets-outlive-a-restart.md) | Two thirds of a handshake are arithmetic, and a key that all replicas shared would serve a thief. |
| [Whatever is long crosses a gateway's link in slices](clients/whatever-is-long-crosses-a-gateways-link-in-slices.md) | A link had one queue of whole messages, and fixed times for things whose size the link decides. |
| [A refused call waits in its client](clients/a-refused-call-waits-in-its-client.md) | A client with no retry to spare ended a call at its first refusal, though the call had 30 s and the overload might last one. |
| [Each refusal has one reason, from one list](clients/each-refusal-has-one-reason.md) | About 25 rules could refuse a call, and `keelhaul_requests_total{outcome="refused"}` did not say which had. |
| [Time the queues themselves, and refuse only while one stands](clients/refuse-only-for-a-queue.md) | The last rule judged by the whole wait, in which a slow group and a full one look the same. |
| [A full port takes newcomers as guests, so that they can renew](clients/a-full-port-takes-guests.md) | After a power cut under 200,000 controllers, up to 281 lost their leases. |
| [Decide locks in the state machine](clients/decide-locks-in-the-state-machine.md) | Four pieces of code judged a lock: the replica's queue, the translation of clientv3's recipes, the Go client's own queue, and the package that says who leads. |

## Security

| decision | what we found |
| --- | --- |
| [Each class of traffic has its own connection, and certificates never expire](security/a-connection-for-each-class-of-traffic.md) | A heartbeat must not queue behind a repair, and nobody is on site to renew a certificate. |
| [Rights live in the certificate, and owners in the state](security/rights-live-in-the-certificate.md) | There they can be neither corrupted with the state nor lost in a reset. |
| [Certificates are revoked by a signed list, which a reset cannot undo](security/revoke-by-a-signed-list.md) | A signed list is evidence wherever it turns up, so one replica can bring it back. |
| [A directory records a client's revocation only once the group has stored it](security/a-directory-records-only-what-the-group-has-stored.md) | One order of steps replaced the marks of unsent revocations. |
| [Trust and roles are lines of the signed list](security/trust-and-roles-are-lines-of-the-signed-list.md) | They then travel, heal and outlive a wipe as revocations do. |
| [Charge each connection for its memory, and close the connection that holds most](security/close-the-connection-that-holds-most.md) | Limits that stand alone multiply to terabytes. |
| [Unauthenticated connections are rationed before any cryptography](security/strangers-are-rationed-before-any-cryptography.md) | Somebody with no credentials could stop a group from either port. |
| [Data is named by HighwayHash under a key that no client sees](security/data-is-named-by-a-keyed-hash.md) | A client could make two chunks collide, and so lose a confirmed write. |
| [Work is charged where the store is touched](security/work-is-charged-where-the-store-is-touched.md) | One costly entry stopped the group for good, at every replay. |
| [A limited name holds no more of a pool than is left free](security/a-limited-name-holds-no-more-than-is-free.md) | A read-only client could use up all sessions, and another all leases. |
| [A limited name repays its work and history by a replicated clock](security/a-limited-name-repays-its-work-by-a-replicated-clock.md) | A request of thirty bytes can cost seconds. |
| [A client over its budget watches from history](security/a-client-over-its-budget-watches-from-history.md) | 150,000 watches of one prefix had every worker replaced. |
| [Shared work is split before anybody is blamed, and whoever starts it pays](security/shared-work-is-split-before-anybody-is-blamed.md) | An attack on the new limits found the work that a replica does for many clients at once. |
| [Eviction derives the secret, and passes it only to members](security/eviction-derives-the-secret.md) | Encrypting it to each seat's key would not outlive a renewal. |

## Speed

| decision | what we found |
| --- | --- |
| [Commit `899ed6f`, untuned, is the baseline for speed](speed/measure-a-baseline-before-tuning.md) | The first whole version used 22 cores at 10,000 operations a second, and 24 at 50,000. |
| [A replica sends once an interval, because a message costs far more than its bytes](speed/send-once-an-interval.md) | The cost was in the protocol's rounds, and not in the requests. |
| [On quick links, followers send their votes through the leader, which nobody has to trust](speed/relay-votes-through-the-leader.md) | That saved a quarter of the fixed cost, where we expected half. |
| [Four trade-offs were each built both ways, and compared within one run](speed/build-four-trade-offs-both-ways.md) | The method and the table for the next four pages. |
| [Small batches go through the leader, and large batches go direct](speed/small-batches-go-through-the-leader.md) | Neither way won by itself. |
| [One replica executes a read, and verifies it against a sealed root](speed/one-replica-executes-a-read.md) | That beats all replicas executing it, by 236,000 to 182,000 operations a second. |
| [An entry is applied after it commits, not when it is accepted](speed/apply-after-commit.md) | Saving a round gained next to nothing, since that round has no disk write in it. |
| [Each entry costs two syncs: the log, and then the mark](speed/sync-the-log-and-then-the-mark.md) | One sync is a little quicker, and can lose a write without a trace. |
| [Records are compressed on disk, and the mark still costs two blocks](speed/compress-records-and-keep-both-slots-of-the-mark.md) | Records shrink by a third. Half of what is left is a fixed cost of each append. |
| [A chunk is verified once for each entry, and the store's index has four levels](speed/verify-a-chunk-once-for-each-entry.md) | That took a third off a write. Prefetching did not pay. |
| [Make a call cheaper by fewer cache misses and packets, not fewer instructions](speed/cut-cache-misses-and-packets.md) | Huge pages paid. Profile-guided optimisation gave under 3%. |
| [Overwrite old checkpoint segments, because deleting them stalls the log](speed/overwrite-old-segments.md) | We had blamed the writing of checkpoints. |
| [A group has one clock, the leader's entries, and no hub](speed/one-clock-for-the-group.md) | It halves the syncs, and shortens no write by itself. |
| [An entry is applied while it is stored, and undone if it does not commit](speed/apply-on-accept.md) | A hop and a frame less. The early signature opened three holes in the proof. |
| [A read runs early, on the state that will probably be its point](speed/run-a-read-early.md) | Two hops, with no copy of the sealed state. |
| [An idle replica takes an eighth of a core, and we leave it so](speed/accept-the-cost-of-an-idle-replica.md) | Nearly all of it is waking up for heartbeats. |
| [One loop serves the clients, in place of grpc-go's server](speed/one-loop-for-clients.md) | Owning the connection made a call cheaper, and turned three guesses into checks. |
| [A watcher over gRPC has no goroutine, and a poll visits no idle stream](speed/a-watcher-has-no-goroutine.md) | 13 µs an event in place of 24. Encoding an event once would gain little. |
| [A broadcast, and the look at all connections, go in slices](speed/a-broadcast-goes-in-slices.md) | Renewals beside 16,700 watchers have a p99 of 82 ms in place of 274. |
| [A heartbeat says each thing once, and a peer that would ignore it gets no status](speed/a-heartbeat-says-each-thing-once.md) | Half the bytes did not mend a thin link. Leaving out what would be ignored did. |
| [A batch of writes is packed, and unpacks to the very same bytes](speed/pack-batches-and-unpack-the-same-bytes.md) | 57 bytes an operation in place of 75, and one checksum stands for all. |
| [The node reads and writes the control lanes itself, on one connection for each pair](speed/the-node-reads-and-writes-its-peers-itself.md) | The gain was in waking less often, and not in fewer goroutines. |
| [A link between two idle replicas beats every 200 ms](speed/idle-links-nap.md) | A quarter of the traffic, but both aims are missed: an idle group reads, and its guards cost more than its heartbeats. |
| [Applying stays one request at a time, with less garbage and fewer passes](speed/applying-waits-for-memory.md) | Half of a write's cost is cold caches, and prefetching failed a fourth time. |
| [A lease's timer keeps a deadline, and a tick passes over buckets that have none due](speed/timers-keep-deadlines-in-buckets.md) | A summary that only says when to look needs no checksum. |
| [Rounds grow slowly beyond 10 ms, and frames leave in the order of the seats](speed/rounds-at-full-load.md) | The wait is in applying and on full links. Staggering the frames gained nothing. |
| [The checkpointer gives way to requests, while the process is busy](speed/background-work-gives-way.md) | A quarter of the p99 on one core, and nine tenths on two. |
| [A large state gets three times the room for garbage](speed/a-large-state-collects-less-often.md) | A p99 of 62 ms at 50,000 ops/s and 135 at 100,000, in single runs. |
| [Wake up less while the cores are short](speed/thrift-when-cores-are-short.md) | Fourteen switches, drawn at random on separate machines. Five are kept. |
| [A range's count comes from tallies in the index, which only reads use](speed/count-a-range-from-the-index.md) | The first ten of 5 million keys in microseconds, not half a second. |
| [A flat profile gets small trims, and still no looking ahead](speed/trim-a-flat-profile.md) | Where a replica's time goes on separate machines, and what each trim gained. |
| [Snappy stays on the wire until the format next changes](speed/snappy-stays-on-the-wire.md) | zstd takes a fifth off JSON, but earlier programs could not read it. |
| [A profile guides the compiler](speed/a-profile-guides-the-compiler.md) | About a twentieth of the CPU, for no code. |
| [A straggler does not lead, gets nothing queued, and catches up on what the clients leave](speed/a-straggler-neither-leads-nor-fills-a-link.md) | The harm came after the fault had ended. |
| [Votes and entries go to all peers before any batch does](speed/votes-go-before-batches.md) | 3.6 ms off the median. It also counts a link's bytes by kind. |
| [Large values take vector instructions to base64, and long scans keep their second run](speed/large-reads-over-http-and-long-scans.md) | A fifth off a large get over HTTP. Three other changes gained nothing. |
| [The log is kept for a replica that is away, which fetches it from several peers](speed/keep-the-log-for-a-replica-that-is-away.md) | Four causes of a catching up that never ended. |
| [A replica keeps 1 ms between its frames, even for a lone client](speed/keep-a-floor-under-the-pacer.md) | Without it a get beats etcd, and a steady load costs a third more. |
| [A large deletion takes effect at once, and is swept in slices](speed/delete-a-large-range-in-slices.md) | A range ends as a lease does, and a write sweeps its own key first. |
| [A straggler's batch is fetched at once, and the leader does not hold it back](speed/fetch-a-stragglers-batch-at-once.md) | Lost packets do more harm than a cut. Two of three remedies were removed again. |
| [Stragglers get no batches while requests take twice as long as usual](speed/stragglers-get-no-batches-in-trouble.md) | A fixed limit would starve a distant replica. |
| [A straggler's successor is chosen by a longer record, and may give way at once](speed/choose-a-successor-by-its-record.md) | A lossy link is prompt most of the time. Three other remedies were not kept. |
| [A connection that loses packets asks for BBR and for quick resends](speed/a-lossy-connection-asks-for-bbr.md) | BBR alone is not enough. |
| [A mirror's pieces fit its link](speed/a-mirrors-pieces-fit-its-link.md) | With pieces of 1 MiB and one call in flight, a long round trip left a busy group's mirror with no cut, and a thin link left it with no base. |
| [A wave of reconnects gets the processor](speed/a-wave-gets-the-processor.md) | With 90,000 controllers and no gateway, four replicas were killed. |
| [The state machine comes before the checkpointer, and a replica that lags sends its requests on](speed/who-works-first.md) | On nine separate cheap machines `grid` at 50,000 ops/s had a p50 of 84 to 120 ms and a p99 of 290 to 430, where the limit is 37. |
| [What the slices cost a gateway, and a window that overlooks a busy process](speed/what-the-slices-cost-a-gateway.md) | The cost of the slices was unmeasured, and one noisy overload had served fewer calls than b4ced4d7. |
| [The peak of `writes` gets less garbage and fewer misses, but no wider trust](speed/garbage-and-misses-at-the-peak.md) | The mix `writes` peaked at three times etcd, against a target of five. |

## Testing and measuring

| decision | what we found |
| --- | --- |
| [The Spin model has no channels, so that it can try every run](testing/model-the-protocol-without-channels.md) | It found two flaws in the protocol. |
| [The Spin model checks boots and old disks, on five seats where three are too few](testing/the-model-checks-boots-and-old-disks.md) | The model had passed a protocol in which one old disk loses a write. |
| [To the judges, a roll call's epoch excuses nothing unless most disks were damaged](testing/a-roll-calls-epoch-excuses-nothing.md) | An epoch at every blackout would have blinded every check. |
| [The rig carries every packet itself, the clients' too, and reports its own lateness](testing/carry-every-packet-through-the-rig.md) | With clients capped too, a build that had nearly met its target failed a tenth of its calls. |
| [The simulator is tested with mutants: protocols that are wrong on purpose](testing/test-the-simulator-with-mutants.md) | The first 45 were all caught, and they exposed tests that had quietly stopped testing. |
| [The simulator runs the pacing that ships, and pins no seeds](testing/the-simulator-runs-the-pacing-that-ships.md) | Five pinned seeds became stories that fail without their rules. |
| [A campaign of seeds runs one simulator process on each core](testing/run-a-simulator-process-on-each-core.md) | A seed of nine went from 793 ms to 504, far from the 60 that we wanted. One heap kept 32 cores from helping. |
| [One seed in 26 runs under heavy load, with slow disks and real limits](testing/run-some-seeds-under-heavy-load.md) | What makes a seed cheap hid three bugs from eighty thousand seeds. |
| [Simulate groups of one and three, because they find more bugs](testing/simulate-small-groups.md) | Half a minute of groups of one found what 25,000 seeds of larger groups had not. |
| [The torture test records first, and judges the record afterwards](testing/record-first-and-judge-afterwards.md) | The judge is a pure function of a record, and a check that saw nothing fails. |
| [Keep two judges of real groups, and move the third one's checks into the witness](testing/keep-two-judges.md) | The older judge was stricter in a dozen small ways, beyond the four features that we knew of. |
| [In the lab, a reboot is a kill that deletes the run directory, and a restore is no reboot](testing/a-reboot-in-the-lab-deletes-the-run-directory.md) | On real processes a hung disk still held up a reset, though it had passed in the simulator. |
| [The lab caps disks and links from outside the server](testing/cap-hardware-from-outside.md) | One script measures any build, on one machine or on fourteen. |
| [A second reader checks every changed test, by breaking what the test guards](testing/a-second-reader-checks-every-changed-test.md) | Seven tests had become weaker than they needed to be. |
| [A test whose result depends on time runs in simulated time, or goes by counts](testing/timed-tests-run-in-simulated-time.md) | Under the race detector a starved host spends its time in page faults, and exact counts found a miscount. |
| [One command runs every check, with fresh seeds and real clients](testing/one-command-runs-every-check.md) | Fresh seeds found a bug at once, and real clients needed no change. |
| [The gate draws no random seeds and no new inputs](testing/the-gate-draws-nothing-at-random.md) | Seeds follow from a hash of the simulated code, and the fuzzers replay an archive. |
| [The short tests fit two cores](testing/the-short-tests-fit-two-cores.md) | The longest tests are left to the gate. Over half of what remains is the build. |
| [The benchmark checks every answer as it comes, without a history](testing/the-benchmark-checks-every-answer.md) | 24 bytes a key are enough to catch a stale read. |
| [A fleet is played with a real connection for each controller, and silence fails the run](testing/play-a-fleet-with-real-connections.md) | A controller costs the load 70 KB, and its handshakes bound how soon a fleet can be seen to come back. |
| [The benchmark's sockets discard unsent data when they close](testing/benchmark-sockets-discard-unsent-data.md) | A write that timed out can land long after its process has gone. |
| [State each known issue once, by its cause, and not in the README](testing/state-each-known-issue-once.md) | Of 89 issues, 10 could be ended and 19 lie outside the fault model. The page says where each went. |
| [The gate goes on to more seeds if a rare kind of reset has not come up](testing/go-on-to-more-seeds-for-a-rare-reset.md) | 3,200 seeds held, and none reached one kind of salvage. |
| [The gate runs in lanes, and its computing takes the time that is left](testing/run-the-gate-in-lanes.md) | The gate took 35 to 53 minutes on 32 cores, and mostly waited. |
| [Cut a mirror's power at any change, and judge by true times](testing/cut-a-mirrors-power-at-any-change.md) | The mirror's seeds stopped it in good order, and imitated a power cut by appending a torn frame. |
| [A plot aims at each rare kind of reset](testing/aim-a-plot-at-each-rare-reset.md) | Each of the gate's two sets of seeds must reach every kind of repair and reset. |
| [Mixed seeds send every kind of write](testing/mix-every-kind-of-write-into-seeds.md) | The simulator's clients only put and got. |

## Terms

Unless a page says otherwise, a group is nine replicas holding 2 GB.

| term | meaning |
| --- | --- |
| the promise of 30 s | all replicas serve again within 30 s of the last fault |
| independent test, outside check | a test of [the promises](../docs/PROMISES.md) by somebody who did not write the code |
| `grid` | the benchmark's main mix: 40% reads, 25% lease renewals, 20% compare-and-sets and 15% adds |
| `writes`, `reads` | mixes with 50% puts, and with 70% reads and 5,000 watches |
| full load, peak | 50,000 operations a second of `grid`; the most that a group serves |
| even writes | puts that are spread over all keys, where the mixes favour a few |
| substation links | 100 Mbit/s for each replica, and round trips of 10 ms |
| controller, stock client | a client in the field; an unchanged client of etcd's |
| seed, mutant | one run of the simulator; a protocol that is wrong on purpose, which the simulator must catch |
| consensus node, self-check | the part of a replica that runs the protocol; its check of its own memory at each tick |
| origin, outbox | the replica that took a batch of requests from clients; its batches that are not in the log yet |
| scrubber | the endless check of the state in memory, or of a disk |
| refill | fetching nearly all of the state from peers |

Names of files, types and tests are given as they were on the page's day, and may use the project's earlier words:

| in an old name | in the text | in an old name | in the text |
| --- | --- | --- | --- |
| `core` | consensus | `shelf`, `piece` | checkpoint store, blob |
| `word`, `pulse` | vote, heartbeat | `gate`, `front` | access control, batcher |
| `scribe`, `keeper` | log writer, checkpointer | `plot`, `vow` | scenario, invariant |
| `machine` | state machine | `rot`, `mend` | corruption, repair |
