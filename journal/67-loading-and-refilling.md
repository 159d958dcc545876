# Where a slow machine's thirty seconds went

**Problem.** After a power cut on nine machines, seven served within 20 s and two took 32. On one machine, four
destroyed replicas took 33 to 36 s under even writes. [The last round](48-healing-in-seconds.md) ended by blaming replay.

**The sum.** A replica that is ready to replay after *t* seconds, from a checkpoint of age *a*, at *k* times the rate of the writes,
serves after *t* + (*a* + *t*)/(*k* − 1). On the slowest machines *k* is under 3, so a second of loading costs more than one and a half.

**Replay was not the place.** We meant to skip the hashing while far behind, and to take the chain of roots from a seal. That
changes the protocol, so we profiled first: all hashing is a tenth of a replay, and nothing else is over a seventh. Not built.
The scrubber, which has nothing to find in a store that was just checked, now takes an eighth of its share during a replay.

**Opening and loading were.** From a cold disk, one replica took 3.2 s to open and 7.5 to load, all on one thread.

- Open walked eight checkpoints in case one was the mark's. Now it walks four, and the core asks for its own.
- Load read 4,096 pieces at a time in order of slot, so it came back to a file up to two hundred times, and the keeper's lock was held
  meanwhile. Now it sorts them all by their place on the disk, and six goroutines read and check ahead of the one that builds the
  store. They hold no lock: a piece that has moved fails its check, and is looked for again the old way.
- That made it pointless to gather chunks into memory during a repair, so that code is gone. Only what is fetched is stashed.
- After a start the scrubber hurried through every file, 5 GB on each replica, just as it replayed. It now passes over those that the load has read.

| seconds until serving, on one busy machine under `grid`; single runs | before | after |
| --- | --- | --- |
| four killed, their files not in the page cache | 26.5 to 27.4 | 14.7 to 15.9 |
| one, the same | 15.4 | 15.7, of which 2 went on a jump to a newer checkpoint |
| four wiped | 16.4 to 16.9 | 14.7 to 15.2 |

A cold load is now bound by the device: live pieces are half of the files, and it reads nearly all of them.

## Checkpoints that hurt the one they are for

Under even writes a checkpoint is 600 MB for 8 s of log. While four were refilled, the other five went on writing those, and took
half of the shared disk. The four then fetched them too: 3.1 GB each, for a state of 2.6. Replaying those 8 s takes under 2.

Putting checkpoints off during a refill had been [built and removed](49-pursuit.md), and by the sum above it is wrong for `grid`,
where one is 170 MB for 11 s and a slow machine replays for longer than it fetches. So the leader goes by what its own last save
wrote. If that was over six times the log, it waits for those who are being refilled, for up to four checkpoints' worth. With that and
[a warm cache](66-the-disk-and-the-tail.md), `minority-destroyed` went from 33.3 s to 21.2, on the same busy machine with the same seed.

## One fault after another

`minority-everything` then showed three more things, on a machine that was very busy.

- **Two to seven seconds passed between the last piece and the load.** The last walk is two hundred short steps, and each took its turn with
  4 MB of the scrubber's cold reads, or with a save. A repair that is getting on now has the keeper to itself.
- **A disk that failed under a running replica was slower than an empty one.** It was given the state in memory, in case that is the last copy,
  and also the group's checkpoint: 4 GB of writes for a state of 2.6. Now the snapshot is the first place to look for the checkpoint's
  pieces, and its own save waits. Under `grid` four such replicas fetched 260 to 350 MB each, and served after 18 to 19 s.
- **A save that began during a replay** was no longer given up once the replay had nearly ended, and took a replica to 4,518 MiB.

Deleting four running replicas' disks also stalled writes for 2.1 s. The leader stepped down; the next in line stood, found its own loss a moment
later, and held off all others for its term. Now such a candidate makes way at once, and one whose disk is being mended lets the others go first.

**Putting checkpoints off was wrong at first.** The leader waited for anybody who was not serving. With one fault after another somebody always
was replaying, so checkpoints grew a minute old, and a plain restart took 30 s. It now waits only for one whose log does not reach the last checkpoint.

None of this made `minority-everything` pass on one disk, and a later `minority-destroyed` took 35 s against the old code's 38
([HEALING.md](../docs/HEALING.md#known-misses)). On nine machines, where each has a disk, the audit's slowest recovery fell from 36 s to 27.

**Split digests gained nothing:** 9 and 10.6 s without writes. All nine load at once from one disk, and a quarter of their chunks,
scattered over every file. To fetch only the chunk that differs from a peer's memory would avoid that; we have not built it.
