# To heal in seconds, reserve memory at the start and read cold files in bulk

2027-01-04

**Problem.** Four damaged replicas took 31 to 38 s and more to be complete again, at 2 GB and 50,000 operations a
second. The promise is 30.

**How we knew.** An independent test found the miss. We then ran nine 4-core virtual machines under `grid` at 50,000
ops/s. Four replicas, the leader among them, got the same fault at once, and each was profiled until it served.

**Options.** Six steps, each added to the last. Cells are the quickest and the slowest of the four replicas, in seconds,
over all runs of a version.

| | random bytes in memory | old disk | corruption in every file | empty disk | the same, peers' caches cold | killed, cache cold |
| --- | --- | --- | --- | --- | --- | --- |
| before | 13-21 | 30-41 | 20-46 | 17-33 | 38-53 | 12-34 |
| 1. load beside the fetch; checkpoints twice as often | 19-29 | 26-30 | 31-35 | 18-22 | 36-49 | 11-29 |
| 2. a reserve of memory; cold reads together | 6-20 | 18-35 | 17 to over 36 | 12-16 | 15-18 | 10-16 |
| 3. no scan for slight corruption; no stale load | | 19-37 | 18-31 | | | |
| 4. a flat index in the checkpoint store | 7-13 | 17 to over 37 | 14-32 | 17-23 | 22-32 | 9-26 |
| 5. preloading beside the fetch | 8-20 | 16-24 | 17-32 | 19-20 | 22-26 | |
| 6. the wanted checkpoint first; partitions | | 14-23 | 10-26 | 14-18 | 14-20 | |

**Choice.** Step 6, which builds on the earlier steps. The seconds were in fresh memory, in peers' cold caches, in the
handling of slight corruption, and in loading an old state for nothing.

**Wrong guesses.** [The first round](preload-chunks-during-a-fetch.md) had blamed replay. Replay runs at 2.6 to 6 times
the rate of the writes, depending on the host, which is what applying costs anyway, and its profile is flat. Step 1
attacked what we could see in the code, and gained little. We also nearly stopped at step 2, whose first runs, on a
state two minutes old, gave 10 to 15 s for an old disk. Ten minutes later the disks had filled to their budget, and the
same code took twice as long.

The machines differ by up to two times in speed, and from minute to minute. Steps 4 and 5 ran while the hosts were
busiest.

## Fresh memory

A load from scratch took 4 to 11 s, most of it in `memmove`. A ten-line program showed why. These machines touch new
memory at 300 to 470 MB/s, **whatever the number of threads**, because the host backs each page on first use. That is
why more goroutines gained nothing in the first round. But memory that was freed under two seconds ago is still backed,
and came at 9 to 20 GB/s. A restarted replica spent its first three seconds reading tables, and so just missed its own
old pages.

Now a worker takes its memory at once, into a reserve. It takes as much as its peers say that they hold (the least of
their figures, so that one corrupt figure cannot inflate it), or else half the size of its checkpoints. 2.4 GB are there
0.3 s after the start. A few slabs stay in reserve for ever, so that applying a write does not wait 5 ms for a slab.

The page cache is new memory too. Long reads of data that is not cached now bypass it.

## Peers with cold caches

A checkpoint lies scattered over the files of forty earlier checkpoints. Step 1 read it directly, a few blobs at a time
and one read after another. That gave 67 MB/s from each peer, no better than the kernel's read-ahead, which read
everything. Step 2 requests 256 blobs at once on a fast link, and the peer announces all its small reads to the kernel
before it makes the first.

## Slight corruption in every file

One bad blob made the checkpoint store read and hash the blob's whole file, so three bad places in each file cost all
4.7 GB. Now, if the file's table agrees with memory and a second read from the device fails too, that blob alone is
struck out of the table. Meanwhile the sound blobs are read into memory.

Then half of the checkpointer's time was in Go's map: over a microsecond for each lookup, and a walk makes 700,000. One
flat array, with sixteen siblings fetched together, took its place. We would rather have used a library, but the gain
comes from fetching the siblings together.

This was still the slowest case, and on two machines took 33 s or more. Each corrupt blob started a new walk of *every*
kept checkpoint, and those walks went before the walk that the replica was waiting for. Putting that walk first took the
repair from 14-16 s to 6-10.

## An old disk was slower than an empty disk

The replica first loaded its old state, under the lock that the fetch needs. Then it threw that store away, because a
second load so soon after the first was taken as a sign that the store was at fault. Now a load holds the lock only to
read, a sound store is kept, and a state that the group has left behind is not loaded.

That fix was wrong twice. Chunks were sent to the state machine as they came, and dropped when it was busy. Now the
checkpoint store keeps them itself, which is also less code. And "left behind" stopped being true as soon as the new
checkpoint was complete, a moment before the log moved onto it. In that moment the old state was loaded after all, over
everything that had been gathered.

## Eight replicas refill from one

With eight destroyed, an independent test saw no service for 41 s. All eight took their copy from the one survivor, at
300 MB/s.

| | copies that the survivor sends, in a model | seconds until all serve, on nine machines |
| --- | --- | --- |
| all fetch in one order | 3.1 to 3.7 | 39 |
| each starts at another place | 3.5 | over 41 |
| and asks again at once for what was refused | 4.1 | 31-35 |
| each fetches its own partition of the chunks, and the others ask it for that partition | 3.6 | 14-20 |
| and no more than four requests wait at one peer | 2.0 | 17-26, beside other work |

The model, `TestManyWhoFetchFromOneFetchFromEachOther`, ranked the first four wrongly, and we do not know why. Nor do
the real runs show that the last step gains. It stays because a window that quick refusals had opened was all spent on
the one slow peer.

## What it cost

Checkpoints at a fortieth of the state halve the log to replay. Under even writes they then came back to back, and a
replica that once fell behind never finished another checkpoint. [The leader now waits a while for such a
replica](wait-for-a-replica-that-is-still-saving.md).

**What is left is replay on a slow machine.** There it gains on the writes at 1.5 times their rate, so each second of
fetching costs most of another second. A replica that has not reached even the checkpoint before the last now fetches
the last instead.

## Four late corrections

- Open looked at three checkpoints instead of eight, to start sooner, and then at five. Both were wrong: a replica that
  was restarted while it fetched had more new roots than that, and said that its log was damaged. The number is eight
  again.
- A save during a replay kept 0.9 GB of old chunks, and took a replica to 4,412 MiB against 4,352. A replay now abandons
  such a save. Making the replay wait for the disk was not built, since a full disk would then stop it. Only a unit test
  has seen this work.
- A replica with a nearly new disk loaded the empty state at once, which ended the preloading. An independent test timed
  empty and foreign disks at 32.9 s before the fix and 23.3 s after, one run each, the first on busier hosts.
- Repairing an anchor under any leader hid a mutant that throws an anchor away. The stricter check that caught the
  mutant again also found a real race, in which the checkpoint store forgot a checkpoint between two calls.

## Not built

- Serving blobs from the peers' memory. It would need no disk at all, but would take time from the one thread that
  applies entries.
- Repairing memory from a fresh snapshot of a peer. It would spare the replay, but fetch far more than the damage.

**Since then.** [The next round](load-checkpoints-in-disk-order.md) changed how a checkpoint is opened and loaded. Open
looks at four checkpoints, and the consensus node [asks for its own by
name](../testing/run-a-simulator-process-on-each-core.md).
