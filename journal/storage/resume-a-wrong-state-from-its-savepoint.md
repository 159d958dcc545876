# A state that goes wrong is resumed from its savepoint, in the memory that it had

2027-01-08

**Problem.** A replica with damaged memory, or with a digest that differed, loaded its anchor. It hashed the whole state, read every chunk that had changed since, and replayed up to half a minute of log.
When no digest has a majority all nine do so at once, and no write is taken meanwhile. The aim is 2 s.

**How we knew.** At 2 GB and 50,000 operations a second, with no cap on the disks, split digests stalled writes for 10.6 s. [Patches](save-patches-and-not-whole-chunks.md) would have doubled the reads.

**Options.** Only the last was built.

1. Load the savepoint as an anchor is loaded. That is the least code, but hashing and indexing a million chunks takes over a second, and ten at 20 GB (by arithmetic).
2. Play the changes since the savepoint backwards, in memory. But corruption is a change that nobody recorded, so the root would not come back.
3. Start cold, as a new process does. Then nine replicas that have 99% of the right bytes in memory would ration requests for minutes.
4. Start cold, and look in the old store before the disk.

**Choice.** The fourth (`merkle/inherit.go`). The tree and the index come from the map, and a chunk of the old store is taken when its slot is first needed, if it has the right hash. A chunk that has changed
since the savepoint is among the copies that are kept for making patches. So the disk is asked only for chunks that were split, merged or damaged.

With nine cheap replicas, 2 GB and 50,000 operations a second, the first write came **1.7 s** after each had been given a different wrong record. That is one run, and includes the 0.4 s for which a split is watched.
Resuming took 0.1 to 0.9 s on the three replicas that we looked at, and each read between 50 and 400 chunks. All memory had been hashed after 7 to 10 s.

**Wrong guesses.** That "not again until the scrubber has been through" would limit how often a replica resumes. A small state is scrubbed in half a second. It counts the ticks of a pass, which are at least 10 s.

## The rules

- **Once.** A state that fails again, before it has been warm and sound for a pass of the scrub, is loaded from the anchor.
- **It is no replay.** Two replays that give another state than the sealed one are evidence for a reset, and three make a divergence incurable. A resumption shows nothing of what the anchor and the log give, so it is not counted.
- **The savepoint that is being written is finished first.** Otherwise the copies in memory would be of the wrong state, and 6,000 chunks would be read.

## Reading one chunk again

Damage wider than a bit needs no load at all if the disk has that chunk (`merkle/reread.go`). It goes into a fresh block, and the old one is never used again, so a store does this at most 64 times.
Its gain was not measured: the simulator shows that no replica loads.

A group of one does not do it. If corruption keeps a write from being hashed, the chunk looks damaged, and reading it again takes the write back. With peers, that root has already been outvoted.

## A crashed worker

A new process has no old store, so it starts cold, and sends its clients on while a majority is warm. Four workers that were killed under the same load stalled writes for 0.26 s. They had caught up after 5 to 6 s, and were warm
after 13 to 17, with their files in the page cache. **The aim of 3 s is missed,** and 14% of that run's requests were refused while the other five carried the load.
In a later run, after the batcher's admission had changed, 1.9% were refused, and four fifths of the load were served again after 3 s. The three workers that we looked at then caught up after 8 to 11 s.

*Since then* [it catches up first](read-cold-chunks-abreast.md#a-crashed-worker).

We did not have the supervisor keep the chunks in shared memory for the next worker. The store's memory is in huge pages, which Linux by default does not give to shared memory. It is the only way that we know to 3 s
on a cheap disk: the load changes 9,000 chunks a second, and the disk reads 3,000.
