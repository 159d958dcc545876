# A cold key holds up only its own request

2027-01-10

**Problem.** After a power cut of nine cheap machines under `grid` at 2 GB, half of the load still failed two minutes later, though a disk reads the whole state in one.

**How we knew.** On separate machines a disk made 2,100 to 2,700 reads a second but gave only 22 to 28 MiB/s, and a batch waited 200 to 370 ms. The state machine waited for each cold chunk, and
the ration aimed at its waiting for half of the time. The sweep shared a goroutine with the checkpointer's writes, and rested by wall time.

**Options.**

1. Tune the ration and the rests. Every request would still wait behind every cold one. Not built.
2. Park a cold request at its origin, and tell the peers which chunks a write will need. Read those, and sweep, in two goroutines that are paced by what the disk gives.
3. Send the chunks themselves to the peers, as in [the escort](warming-leaves-requests-their-share-of-the-disk.md). It is the only way past the disk's limit, but separate machines are as short of processors as of disks. Not built again.

**Choice.** The second. It replaces the ration with its allowance, its filter of warm keys, the count of retries, and the sweep's three kinds of rest.

- **The map says which chunk a key needs,** since a chunk that is unread has not changed. The filter took an absent key for cold, and one cold key in eight for warm.
- **A write waits for a tick after the peers have been told,** even if its own replica has the chunk, since a read warms only one replica.
- **One rule refuses:** the disk's backlog. Writes are refused first, since each costs nine reads. Those that are taken are read first, since the state machine would wait for them.
- **Chunks are read past the page cache, in sectors,** by the kernel's asynchronous reads. One takes 3.3 KB of the disk in place of about 7. Before Linux 6.5 they go through the cache as they did.
- **The sweep hands its patches to requests.** It meets a chunk's patches long before its base, and a request then reads only what is left.
- **A pace rises while it is met, and falls to what was done.** It counts all that the process reads. A step grows with the time that the last one lost.

**Wrong guesses.**

- That all of history should be swept last. In files that have just been loaded it lies among the records, so trimming it took 500 of 2,700 reads a second and the sweep saved nothing. Only files that have little else wait.
- That a reader which is late should make up for all of it. With 100 ms of arrears, each stop of a throttled disk brought on the next. Requests got 1,500 reads a second in place of 2,600, and the state machine waited for a third of its time.
- That the state machine should take in swept chunks only at ticks. One that is behind has hardly any. On separate machines such a replica sat at 3,000 reads and 14 MiB/s, and never caught up.
- That the sweep should read through gaps of 64 KB, to leave requests the operations. Of the files after `writes` it then read 4.3 GiB in 25,000 reads. With 16 KB it is 3.5 GiB in 54,000, with 8 KB 3.0 in 103,000,
  and with 4 KB 2.6 in 182,000. It takes 8, or 16 while requests queue. The tables below were made with 64, unless they say otherwise.
- That heavy writes give the worst files. After eight minutes of `writes` a chunk took 1.06 reads, since most had been written whole. `grid` leaves longer chains.

## The limit

A replica of nine needs a chunk for 12,200 requests a second: all 10,000 compare-and-sets, and a ninth of the reads. Under Zipf's 0.99, two fifths of those are for keys that no request has had since the start, and that share hardly falls.
So at first 4,900 chunks a second are wanted of a disk that makes 2,700 reads for them. The sweep must have a third of the chunks before under 1% fail, and more if a chunk takes several reads.

| files at 2 GB | on disk, GB | the sweep reads, GB | reads for a chunk, at first |
| --- | --- | --- | --- |
| just loaded | 2.8 | 2.8 | 1.1 |
| after 150 s of `grid` | 3.6 | 2.9 | 1.5 |
| after 40 minutes of `grid` | 6.9 | 3.9 | 2.2 |
| after 8 minutes of `writes` | 6.4 | 4.6 | 1.1 |

The rows for `grid` are from a model: the files of `BenchmarkWear` at a sixteenth of the scale, the real sweep and reads, and a disk of 38 MiB/s and 2,700 reads. It leaves out the replay, the opening and the trimming of history.
It gives these shares of 50,000 ops/s that fail, in each ten seconds from the sweep's start. Each row is one run.

| files | design | to 10 s | 20 | 30 | 40 | 50 | 60 | 70 | 80 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 150 s | **as built** | 9.2% | 3.1 | 0.9 | 0 | | | | |
| | history's files in their turn | 10.0 | 5.8 | 3.0 | 0.7 | 0 | | | |
| | reads of whole pages | 9.8 | 4.2 | 1.9 | 0.2 | 0 | | | |
| | all bytes to the sweep after 10 s | 9.2 | 8.8 | 7.4 | 5.7 | 3.8 | 1.9 | 0.3 | 0 |
| 40 minutes | **as built** | 10.4 | 6.3 | 4.2 | 2.2 | 0.8 | 0 | | |
| | history's files in their turn | 10.9 | 7.5 | 6.1 | 4.5 | 3.0 | 1.4 | 0.4 | 0 |
| | reads of whole pages | 10.7 | 7.0 | 5.4 | 3.6 | 2.2 | 1.0 | 0.3 | 0 |
| | all bytes to the sweep after 10 s | 10.4 | 9.0 | 7.9 | 6.6 | 5.5 | 4.2 | 2.9 | 1.6 |

The replay and the opening take the disk for about 8 s more. So **the disk allows 99% after about 33 s on young files, and 53 s on old ones,** and the target of 30 s needs the peers' disks or a smaller unit than a chunk.
Hot chunks need no list: requests fetch them in the first seconds, and under this Zipf the next 100,000 keys are only a few per cent of the load.

## The runs

Three replicas of two cores on one busy machine, 2 GB, reads capped at 40 MiB/s and 3,000 a second, and `grid` at 36,000 ops/s, which asks as much of each disk as 50,000 do among nine. Refused reads count three times as much here.
Each row is one run, and gives the share that failed in two seconds from that time after the start. Clients tried no second replica in the rows with *.

| files | build | at 10 s | 20 | 30 | 40 | 50 | 99% from, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| after two minutes of `grid`* | before | 29% | 18 | 13 | 16 | 12.5 | over 56 |
| | as built, with gaps of 64 KB | 23 | 13 | 8.1 | 4.2 | 1.2 | 52 |
| | **as built** | 27 | 14 | 8.3 | 3.5 | 1.0 | 52 |
| just loaded | parking, with steps of one size | 18 | 9.5 | 6.7 | 2.9 | | over 46 |
| | and steps that grow, beside the opening | 21 | 7.8 | 4.6 | 2.3 | | over 42 |
| after `writes` | parking, with steps of one size | 26 | 12 | 7.6 | 6.6 | 4.5 | 85 |
| the same* | **as built** | 26 | 9.6 | 5.9 | 5.6 | 4.2 | over 80 |
| | the same again | 29 | 9.5 | 5.8 | 6.0 | 14 | over 84; 1% failed at 80 |

In both of the last runs up to 27% failed between 50 and 76 s, with a median wait of 250 ms, though the state machine did not wait for the disk and that had no backlog. **We did not find why.**
The narrow gaps are not ruled out, since the row above has no such spell. But it is an earlier build in other ways too, and the build before all this had a shorter one at 40 s. At 80 s they had 73% of their chunks, against 59%.
Two runs with second tries, one of each build, are left out: the load itself ran 5 s late, and over half failed in most seconds.

**On nine separate machines both targets are missed, for lack of processor.** The program gets 1.1 cores there, and calm `grid` needs 1.0. With parking and the new rule for overload, 60 to 75% were served from 25 s on, and few refusals were for cold keys.
On old files all was served two seconds after the sweep ended, which was at about 145 s: it read 4.6 GB at 31 MiB/s. In a profile, being cold took 17% of the program's time, of which 6 were for looking ahead.
The narrower gaps, longer steps on starved cores, and looking ahead more seldom all came after those runs.

## What it costs

While a majority is cold, a request for a cold key waits for a tick or two more, and so does the first write to each chunk. The peers exchange 40 small messages a second.
The map's ranges stay in memory until the store is warm, which is 35 MB at 2 GB. The log's scrub, which read 6 MiB/s, is eight times slower meanwhile.
