# Preload chunks while they are fetched, and search garbage files later

2027-01-04

**Problem.** At 1 GB the scenarios that destroy replicas passed. With 2 GB and 50,000 requests a second, four destroyed
replicas took 40 s to be complete again, and five took 36 s. The promise is 30.

**How we knew.** The samples of `keelhaul-lab torture` split the time into opening, fetching, loading and replay (the
table below). Loading took 11 s, mostly in page faults. Opening took up to 10 s, searching a destroyed disk's 4 GB of
garbage for frames.

**Options.** For loading: (1) three goroutines that touch pages ahead of the loader, which gained nothing that we could
measure (1.1 GB in 0.5 to 2.8 s without them, 0.5 to 2.6 s with), and were removed; or (2) put each chunk in memory as
it is fetched, which took loading to 1 s. For garbage: (a) leave all of it for later, with which five replicas took
33 s; or (b) leave only garbage that is not in the page cache, with which they took 20.

**Choice.** (2) and (b), with the cached garbage searched on four cores. Four destroyed replicas then took 24 s.

**Wrong guesses.** We had not foreseen that leaving garbage for later would slow the fetch. And we took replay for what
was left, which [the next round](reserve-memory-and-read-in-bulk.md) showed to be wrong.

## Where the time went

Seconds for one destroyed replica. All nine shared one busy machine and one virtual disk, so the figures show where the
time went better than how much there is. [HEALING.md](../results/2027-01-07-healing-in-summary.md) has the latest results.

| destroyed | version | load average | open | fetch | load | replay | in all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| four | first | 77 | 4 | 15 | 11 | 9 | 40 |
| five | first | 62 | 10 | 13 | 11 | 2 | 36 |
| five | preload; garbage left for later | 28 | 1 | 27 | 1 | 4 | 33 |
| five | preload; cached garbage cut at once | 48 | 5 | 13 | 1 | 1 | 20 |
| four | the same | 47 | 8 | 14 | 1 | 12 | 35 |
| four | searched on four cores; fewer syncs | 32 | 3 | 14 | 1 | 6 | 24 |

- **Loading.** A fresh gigabyte takes over a second of page faults on this machine, but the state machine has nothing to
  do during a fetch. So the checkpointer now passes it each chunk on arrival, and the state machine *preloads* the chunk
  into its slot. `Load` already reused an old store's chunks after hashing them, so nothing new has to be trusted.
- **Searching garbage.** A file with no table is searched for frames. Now a file in which 32 samples show no frame waits
  until nothing is being fetched, or until a blob is about to be reported lost.
- **Why that was worse at first.** The injector's garbage was still in the page cache. Truncated at once, it never
  reached the disk. Left for later, it was written out by the kernel in the middle of the fetch, which fell from
  250 MB/s to nearly nothing. We have not timed a cold disk.
- **Replay.** The group goes on writing while a replica is refilled, and the replica must then gain on the group with
  one thread.

## Noticing damage

The slow scrubbers need minutes for a pass, and a scrubber that needed 30 s would read 150 MB/s for ever. But a write by
another program moves the file's change time, and only decay of the medium does not. The checkpoint store remembers the
change time after each of its own writes. The log writes all the time, so it cannot tell its own writes from others, and
reads each file back once instead. A foreign write into the checkpoint store's open file, during the store's own write,
is missed until the slow scrub.

Faster noticing made all nine find their corruption together, and each stopped voting until it was repaired. Now a
running replica has 5 s to repair its checkpoint first.

## Smaller things

- **Every seat wrote a checkpoint in the same order, tree nodes first.** Deleting the first file on every disk took the
  root, and so everything: 0 of 122,656 bytes survived in the test that we then wrote. Each seat now writes the nodes at
  a different point. Losing every copy of a top node still loses everything below it.
- **Split state hashes took two replays.** The first replica to finish met a hash that was still wrong, saw no majority,
  and started again. It now waits, for up to 10 s, for the replicas that are still replaying.
- **A fetch can chase new checkpoints for ever** on a slow link. The leader puts off the next checkpoint while a replica
  lacks the last, to about three times the usual interval. We have not measured this on a slow link.
- **Memory.** A paced save keeps the old version of each chunk that changes meanwhile: 4,375 MiB against a bound of
  4,352. A save now goes four times as fast once those versions come to a quarter of the state. That does not help a
  replica that saves while it replays, whose save is already at full speed. One such replica reached 4,407 MiB.
- **`Load` still holds the checkpointer's lock.** Peers that ask meanwhile get no reply, and go elsewhere.

**Since then.** [A later round](reserve-memory-and-read-in-bulk.md) changed much of this. Putting off a checkpoint for a
slow link was [removed](settle-on-one-checkpoint-to-fetch.md). The preload cache [now holds only what is
fetched](load-checkpoints-in-disk-order.md), and a load no longer holds the checkpointer's lock.
