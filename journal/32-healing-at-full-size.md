# Healing at full size

**Problem.** At 1 GB the scenarios that destroy replicas passed. With 2 GB and 50,000 requests a second, four destroyed
replicas took 40 s to be whole, and five took 36 s; the promise is 30. All nine shared one busy machine and one
virtual disk, so the times below say where the time went more than how much there is.
[A later round](48-healing-in-seconds.md) changed much of this, and [HEALING.md](../docs/HEALING.md) has the latest results.

## Where the time went

Seconds for one destroyed replica, from the samples of `keelhaul-lab torture`:

| destroyed | version | load average | open | fetch | load | replay | in all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| four | first | 77 | 4 | 15 | 11 | 9 | 40 |
| five | first | 62 | 10 | 13 | 11 | 2 | 36 |
| five | stash; garbage left for later | 28 | 1 | 27 | 1 | 4 | 33 |
| five | stash; cached garbage cut at once | 48 | 5 | 13 | 1 | 1 | 20 |
| four | the same | 47 | 8 | 14 | 1 | 12 | 35 |
| four | searched on four cores; fewer syncs | 32 | 3 | 14 | 1 | 6 | 24 |

- **Loading was mostly page faults**, over a second for each fresh gigabyte on this machine. Three goroutines
  that touched pages ahead of the loader gained nothing that we could measure (1.1 GB in 0.5 to 2.8 s without
  them, 0.5 to 2.6 s with), and were removed. But the state machine has nothing to do during a fetch. So the
  keeper now passes it each chunk as it comes, and it *stashes* the chunk in its slot. `Load` already reused
  an old store's chunks after hashing them, so nothing new has to be trusted.
- **Searching garbage.** A file with no table is searched for frames, and a destroyed disk is 4 GB of such
  files. Now a file in which 32 samples show no frame waits until nothing is being fetched, or until a piece
  is about to be called lost.
- **That made it worse**, which we had not foreseen. The injector's garbage was still in the page cache. Cut
  away at once, it never reached the disk; left for later, the kernel wrote it out in the middle of the fetch,
  which fell from 250 MB/s to nearly nothing. So only garbage that is *not* cached waits, and the rest is
  searched on four cores. We have not timed a cold disk.
- **Replay is what is left.** The group goes on writing while a replica is refilled, and the replica must then
  gain on it with one thread.

## Noticing

The slow scrubbers need minutes for a pass, and one that needed 30 s would read 150 MB/s for ever. But a
stray write moves the file's change time, and only true rot does not. The shelf remembers the time after each
of its own writes. The log writes all the time, so it cannot tell its own from a stranger's: it reads each
file back once. A write into the shelf's open file during the shelf's own is missed until the slow scrub.

Faster noticing made all nine find their rot together, and each stopped voting until it was mended. Now a
running replica has 5 s to mend its checkpoint first.

## Smaller things

- **Every seat wrote a checkpoint in the same order, nodes first.** The first file, deleted on every disk, took
  the root and so everything: 0 of 122,656 bytes survived in the test that we then wrote. Each seat now writes the
  nodes at another point. Losing every copy of a top node still loses all below it.
- **Split digests took two replays.** The first to finish met one that was still wrong, saw no majority, and
  started again. It now waits, for up to 10 s, for those who are still replaying.
- **A fetch can chase checkpoints for ever** on a slow link. The leader puts off the next one while somebody
  lacks the last, to about three times the usual interval. We have not measured this on a slow link.
- **Memory.** A paced save keeps the old version of each chunk that changes meanwhile: 4,375 MiB against a
  bound of 4,352. It now goes four times as fast once those come to a quarter of the state. That does not help
  a replica that saves while it replays, which is already at full speed; one reached 4,407 MiB.
- **`Load` still holds the keeper's lock.** Peers that ask meanwhile get silence and go elsewhere.

**Since then.** Putting off a checkpoint for a slow link was [removed](49-pursuit.md). The stash
[now holds only what is fetched](67-loading-and-refilling.md), and a load no longer holds the keeper's lock.
