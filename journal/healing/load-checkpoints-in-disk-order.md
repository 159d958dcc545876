# Load a checkpoint in the order of the disk, and put off checkpoints that would slow a refill

2027-01-04

**Problem.** After a power cut on nine machines, seven replicas served within 20 s and two took 32. On one machine, four
destroyed replicas took 33 to 36 s under even writes. The promise is 30 s.

**How we knew.** By a formula and a profile. A replica that is ready to replay after *t* seconds, from a checkpoint of
age *a*, at *k* times the rate of the writes, serves after *t* + (*a* + *t*)/(*k* − 1). On the slowest machines *k* is
under 3, so a second of loading costs more than one and a half. From a cold disk, one replica took 3.2 s to open and 7.5
to load, all on one thread.

**Options.** (1) Skip the hashing while far behind, and take the chain of roots from a seal. That changes the protocol,
and all hashing is only a tenth of a replay, so it was not built. (2) Open less, and load in the order of the disk: four
killed replicas with cold caches went from 26.5 to 27.4 s down to 14.7 to 15.9. (3) Put off large checkpoints during a
refill: with a warm cache as well, `minority-destroyed` went from 33.3 s to 21.2.

**Choice.** The second and third. On nine machines, where each has a disk, the independent test's slowest recovery fell
from 36 s to 27. On one shared disk, misses remain (see the end).

**Wrong guesses.** [The last round](reserve-memory-and-read-in-bulk.md) ended by blaming replay, and we meant to speed
replay up. The profile showed that nothing else in it is over a seventh. Putting checkpoints off was also wrong at
first, because the leader waited for any replica that was not serving. With one fault after another some replica was
always replaying, so checkpoints grew a minute old, and a plain restart took 30 s. The leader now waits only for a
replica whose log does not reach the last checkpoint.

## Opening and loading

- Open walked eight checkpoints in case one of them was the mark's. Now it walks four, and the consensus node asks for
  its own by name.
- Load read 4,096 blobs at a time in order of slot, so it came back to a file up to two hundred times, and held the
  checkpointer's lock meanwhile. Now it sorts all blobs by their place on the disk, and six goroutines read and check
  ahead of the goroutine that builds the store. They hold no lock: a blob that has moved fails its check, and is looked
  up again the old way.
- That made it pointless to gather chunks into memory during a repair, so that code is gone. Only fetched chunks are
  preloaded.
- After a start the disk scrubber hurried through every file, 5 GB on each replica, just as the replica replayed. It now
  skips the files that the load has read.
- The memory scrubber has nothing to find in a store that was just checked, so during a replay it takes an eighth of its
  usual time.

| seconds until serving, on one busy machine under `grid`; single runs | before | after |
| --- | --- | --- |
| four killed, their files not in the page cache | 26.5 to 27.4 | 14.7 to 15.9 |
| one, the same | 15.4 | 15.7, of which 2 went on a jump to a newer checkpoint |
| four wiped | 16.4 to 16.9 | 14.7 to 15.2 |

A cold load is now bound by the device: live blobs are half of the files' bytes, and the load reads nearly all of the
files.

## Checkpoints that slow a refill

Under even writes a checkpoint is 600 MB for 8 s of log. While four replicas were refilled, the other five went on
writing such checkpoints, and took half of the shared disk. The four then fetched those too: 3.1 GB each, for a state of
2.6. Replaying those 8 s takes under 2.

Putting checkpoints off during a refill had been [built and removed](settle-on-one-checkpoint-to-fetch.md). By the
formula it is wrong for `grid`, where a checkpoint is 170 MB for 11 s, and a slow machine replays for longer than it
fetches. So the leader goes by what its own last save wrote. If that was over six times the log, it waits for the
replicas that are being refilled, for up to four checkpoints' worth of log. The two runs of `minority-destroyed` above
used the same busy machine and the same seed, and the second also had [the fix that keeps the cache
warm](../speed/overwrite-old-segments.md).

## One fault after another

`minority-everything` then showed three more things, on a machine that was very busy.

- **Two to seven seconds passed between the last blob and the load.** The last walk is two hundred short steps, and each
  step took its turn with 4 MB of the scrubber's cold reads, or with a save. A repair that is making progress now has
  the checkpointer to itself.
- **A disk that failed under a running replica was slower to refill than an empty disk.** The replica saved the state in
  its memory, in case that is the last copy, and also fetched the group's checkpoint: 4 GB of writes for a state of 2.6.
  Now the snapshot of memory is the first place to look for the checkpoint's blobs, and the snapshot's own save waits.
  Under `grid` four such replicas fetched 260 to 350 MB each, and served after 18 to 19 s.
- **A save that began during a replay** was no longer abandoned once the replay had nearly ended, and took a replica to
  4,518 MiB.

Deleting four running replicas' disks also stalled writes for 2.1 s. The leader stepped down. The next replica in line
became a candidate, found its own loss a moment later, and held off all other candidates until its timeout. Now such a
candidate gives way at once, and a replica whose disk is being repaired lets the others go first.

## What still missed

None of this made `minority-everything` pass on one disk, and a later `minority-destroyed` took 35 s against the old
code's 38 ([the runs](../results/2027-01-04-healing-on-one-machine.md)).

**Split state hashes gained nothing:** 9 and 10.6 s without writes. All nine replicas load at once from one disk, each a
quarter of its chunks, scattered over every file. Fetching only the chunk that differs, from a peer's memory, would
avoid that. We have not built it.
