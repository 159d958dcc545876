# Healing with slack

**Problem.** An independent audit found that four damaged replicas took 31 to 38 s and more to be whole, at 2 GB and
50,000 operations a second. The promise is 30. [The first round](32-healing-at-full-size.md) had blamed replay.

**Method.** Nine 4-core virtual machines under `grid` at 50,000. Four replicas, the leader among them, got the same fault
at once, and each was profiled until it served. Cells are the quickest and the slowest of the four, in seconds; where a
version had several runs, of them all. The machines differ by up to two times in speed, and from minute to minute.

| | random bytes in memory | old disk | rot in every file | empty disk | the same, peers' caches cold | killed, cache cold |
| --- | --- | --- | --- | --- | --- | --- |
| before | 13-21 | 30-41 | 20-46 | 17-33 | 38-53 | 12-34 |
| 1. load beside the fetch; checkpoints twice as often | 19-29 | 26-30 | 31-35 | 18-22 | 36-49 | 11-29 |
| 2. a reserve of memory; cold reads together | 6-20 | 18-35 | 17 to over 36 | 12-16 | 15-18 | 10-16 |
| 3. no scan for a little rot; no stale load | | 19-37 | 18-31 | | | |
| 4. a flat index on the shelf | 7-13 | 17 to over 37 | 14-32 | 17-23 | 22-32 | 9-26 |
| 5. the stash beside the fetch | 8-20 | 16-24 | 17-32 | 19-20 | 22-26 | |
| 6. the wanted checkpoint first; shares | | 14-23 | 10-26 | 14-18 | 14-20 | |

Step 2's first runs, on a state two minutes old, gave 10 to 15 s for an old disk. We nearly stopped there. Ten minutes later the disks had
filled to their budget, and the same code took twice as long. Steps 4 and 5 ran while the hosts were busiest.

**Our wrong guess was replay.** It runs at 2.6 to 6 times the rate of the writes, by the machine, which is what applying
costs anyway; its profile is flat. Step 1 attacked what we could see in the code, and gained little. The seconds were elsewhere.

## Fresh memory

A load from scratch took 4 to 11 s, most of it in `memmove`. A ten-line program showed why. These machines touch new
memory at 300 to 470 MB/s, **whatever the number of threads**, because the host backs each page on first use. That is
why more goroutines gained nothing in the first round. But memory that was freed under two seconds ago is still backed, and
came at 9 to 20 GB/s. A restarted replica spent its first three seconds reading tables, and so just missed its own
old pages.

Now a worker takes its memory at once, into a reserve: as much as its peers say that they hold (the least of them, so
that one corrupt figure cannot inflate it), or else half the size of its checkpoints. 2.4 GB are there 0.3 s after the
start. A few slabs stay in reserve for ever, so that applying a write does not wait 5 ms for one.

The page cache is new memory too. Long reads of what is not cached now go past it.

## Cold peers

A checkpoint lies scattered over the files of forty earlier ones. Step 1 read it directly, a few pieces at a time and
one read after another: 67 MB/s from each peer, no better than the kernel's read-ahead, which read everything. Step 2
asks for 256 pieces at once on a fast link, and the peer announces all its small reads before it makes the first.

## A little rot everywhere

One bad piece made the shelf read and hash its whole file, so three hits in each file cost all 4.7 GB. Now, if the file's
table agrees with memory and a second read from the device fails too, that piece alone is struck out of the table.
Meanwhile what is there is read into memory.

Then half of the keeper's time was in Go's map: over a microsecond for each lookup, and a walk makes 700,000. One flat
array, with sixteen siblings fetched together, took its place. We would rather have used a library, but the gain is the
fetching together.

It was still the slowest case, and on two machines took 33 s or more. Each piece of rot sent *every* kept checkpoint round
again, and those walks went before the one that the replica was waiting for. Putting that one first took the repair from
14-16 s to 6-10.

## An old disk was slower than an empty one

It first loaded its old state, under the lock that the fetch needs. Then it threw that store away, because a second load
so soon after the first was taken as a sign that the store was at fault. Now a load holds the lock only to read, a sound
store is kept, and a state that the group has left behind is not loaded.

That fix was wrong twice. Chunks were mailed to the machine as they came, and dropped when it was busy; now the shelf
keeps them itself, which is also less code. And "left behind" ended as soon as the new checkpoint was whole, a moment
before the log moved onto it. In that moment the old state was loaded after all, over all that had been gathered.

## Eight from one

With eight destroyed, an audit saw no service for 41 s: all took their copy from the one survivor, at 300 MB/s.

| | copies that the survivor sends, in a model | seconds until all serve, on nine machines |
| --- | --- | --- |
| all in one order | 3.1 to 3.7 | 39 |
| each starts at another place | 3.5 | over 41 |
| and asks again at once for what was refused | 4.1 | 31-35 |
| each has a share, and is asked for it | 3.6 | 14-20 |
| and no more than four asks wait at one peer | 2.0 | 17-26, beside other work |

The model, `TestManyWhoFetchFromOneFetchFromEachOther`, ranked the first four wrongly, and we do not know why; nor do the real runs show
that the last step gains. It stays because a window that quick refusals had opened was all spent on the one slow peer.

## What it cost

Checkpoints at a fortieth of the state halve the log to replay. Under even writes they then came back to back, and a
replica that once fell behind never finished another; the leader now waits a while for it.

**What is left is replay on a slow machine.** It gains on the writes at 1.5 times their rate there, so each second of fetching
costs most of another. A replica that has not reached even the checkpoint before the last now fetches the last instead.

**Four late corrections.**

- Open looked at three checkpoints instead of eight, to start sooner, and then at five. Both were wrong: a replica that
  was restarted while it fetched had more new roots than that, and said that its log was damaged. It is eight again.
- A save during a replay kept 0.9 GB of old chunks, and took a replica to 4,412 MiB against 4,352. A replay now gives such a
  save up. Making it wait for the disk was not built, since a full disk would then stop the replay. Only a unit test has seen this work.
- A nearly new disk loaded the empty state at once, which ended the stash. An audit timed empty and foreign disks at 32.9 s
  before the fix and 23.3 s after, one run each, the first on busier hosts.
- Mending an anchor under any leader hid a mutant that throws one away. The stricter check that caught it again also found a
  real race, in which the shelf forgot a checkpoint between two calls.

**Not built.** Serving pieces from the peers' memory, which would need no disk at all but would take time from the one
thread that applies. And curing memory from a fresh snapshot of a peer, which would spare the replay but fetch far more
than the damage.

**Since then.** [The next round](67-loading-and-refilling.md) changed how a checkpoint is opened and loaded. Open looks
at four checkpoints, and the core [asks for its own by name](80-what-a-seed-costs.md).
