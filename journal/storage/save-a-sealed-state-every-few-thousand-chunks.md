# A replica saves a sealed state for itself after every few thousand changed chunks

2027-01-08

**Problem.** [A cold start](start-cold-from-a-map.md) must read every chunk that the log since its last saved state touches, at 3,000 reads a second. Checkpoints are 12 s of full load apart.

**How we knew.** From the last checkpoint, the replay took 16 of the 20.6 s until the first write.

**Options.** (1) More checkpoints. Each copies the tree, writes nodes and walks every blob, on all replicas at once. (2) A journal of changes beside the checkpoints. It would touch nothing that is the truth, but a model gave it
7.2 bytes on disk for a changed byte, against 5.6. (3) Savepoints: the changed chunks go into the files of blobs, where the next checkpoint finds them, and rows go into the map. Only the third was built.

**Choice.** The third, after every 6,000 changed chunks. The replica served after **3.4 s**, against 18.0. A savepoint is due by count and never by time, so an idle group writes none.

**Wrong guesses.** That a replica which serves is done. It was asked for more cold chunks than its disk could read, and every request then waited behind those until it timed out. And that savepoints cost a checkpoint nothing.

*Since then* [cold chunks are read abreast](read-cold-chunks-abreast.md), and the ration and the leases go by longer waits.

## The runs

One replica with 2 GB, a disk of 40 MiB/s and 3,000 reads a second, and 20,000 operations a second of `grid` through Keelhaul's client, by `keelhaul-lab measure power-cut`. Each is one run, on four cores
that the load shared, and the generator ran seconds late after the blackout. A lone replica answers all reads itself, so it misses more than one of nine would. No run gave a wrong answer or lost a lease.

| | the replica serves | first write at a client | disk bytes for a changed byte |
| --- | --- | --- | --- |
| cold, from the last checkpoint | 18.0 s | 20.6 s | 15 |
| and savepoints of whole chunks | 3.4 s | 9.8 s | 22 |
| and rationing | 3.5 s | 4.5 s | 24 |

In none of these did four fifths of the load come back within 77 s, and about 60% of the run's requests failed. The background was still taking the disk then.

These two runs are at 10,000 operations a second through etcd's API, with 2,000 controllers and no retries, which the generator could keep up with. Another job shared the cores.

| | first write | the load afterwards | disk bytes for a changed byte |
| --- | --- | --- | --- |
| before | 91.2 s | all of it from 93 s | 10.0 |
| all of this, with patches, and a background that rests | **4.8 s** | about three quarters, for the 42 s that were left; the run's median was 98 ms | 11.5 |

The target of four fifths by 30 s is missed. About 2,100 cold requests were refused each second, and that hardly fell in 42 s. The files had not reached their full size in any run.
With a quarter of the disk's rates the first write took 21 s, since the 6,000 chunks do not follow the disk.

## The rules

- **Sealed first.** A savepoint waits until a majority has sealed its state, and this replica's own log has its entry. So a restart still cures a state that went wrong.
- **Its chunks get the pin of the checkpoint before it.** If a file is deleted while no whole checkpoint covers them in that way, the map says so, and no start uses it.
- **Checkpoints go first.** At first a savepoint took the slice that a slow replica's save needed, and its log grew to 36 times the usual in the simulator. Its chunks come on top of that slice, and none are written
  while a save has been overtaken. Nor are any while the replica skips checkpoints to finish one: their chunks stayed pinned, and its files grew to twice the leader's.
- **The seats save out of step,** so that some have little to replay.
- **Cold requests are rationed where they arrive.** A filter of one bit for each key tells any goroutine which keys have been read. Each tick admits fewer cold keys than the last if the state machine waited for the disk
  for two thirds of it, and else more. The rest are refused unexecuted. Renewals are never refused, and time spent waiting for the disk does not count against leases.

## Nine replicas

These have 2 GB, 50,000 operations a second from 20,000 connections, and cheap links and disks. The data had just been loaded, so the chains were short. Each line is one run.

| | first write | four fifths of the load | the run's median wait | chunks read on demand, a second |
| --- | --- | --- | --- | --- |
| the ration as above | 6.9 s | not in 42 s; 77% at 30 s | 315 ms | 2,800 |
| a new ration, and a background that leaves the disk to the replay | 6.5 s | 27 s | 92 ms | 1,500 |
| the same | 5.2 s | 22 s | 101 ms | 1,500 |

The two changes were not measured apart, and the batcher's admission changed between the runs too. The ration acts only after the first write, and the other change only before it.
The share that is served hovers between 75 and 85% from the ninth second on, so the target is met with nothing to spare.

**The first ration did nothing.** It grew by an eighth in each tick, and stayed at its ceiling. The state machine was full when it waited for 58% of its time, so it never reached two thirds, and warm requests were shed with the cold.
It falls at half, and grows by a thirty-second only when it was used up. A cold write has nine disks read and a cold read one, so a write costs nine, and reads may overdraw.

**A replica that lagged forwarded its requests unrationed,** to peers as cold as itself. We found that by reading. Each status says whether its sender is cold, and rationing ends only beside a warm majority.

**12,000 chunks to a savepoint** would save 0.8 bytes on disk for each changed byte. But the replay is two thirds of the time to the first write, and older chains will lengthen it. It stays at 6,000.

**One replica with 20 GB had no map** at its power cut, just after the data had been loaded. We think that the map had been given up, because at three checkpoints in a row the waiting savepoint lacked some chunk:
at 480 MB we saw that count reach two. It is given up only if it lacks the same chunk.

**The count does not follow the disk.** A replica cannot know its disk's rate of reads before it needs it: the page cache hides that, and a throttled disk lets a short probe pass.

## Not built

Damaged memory and split digests came [later](resume-a-wrong-state-from-its-savepoint.md). Checkpoints still come at a fortieth of the state.
