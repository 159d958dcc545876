# Cold chunks are read abreast, and warming is paced by means

2027-01-08

**Problem.** After a blackout, four fifths of the load came back [with nothing to spare](save-a-sealed-state-every-few-thousand-chunks.md#nine-replicas), and that on data which had just been loaded.
On separate machines, whose disks take longer over each read, the replay took 13 s.

**How we knew.** We counted each replica's misses by table. Its state machine was busy for 90% of its time, with 1,700 misses a second on a disk of 3,000 reads. A quarter of them were the oldest history,
which every entry trims. Only the newest piece of a written chunk was asked for ahead. The pieces below it, the chunks of reads and the history were read one at a time.

**Options.** Only the last was built.

1. Hold a cold request at its origin while goroutines fetch its chunk. A write needs the chunk on a majority, so that takes a new message, and an exact test of which keys are cold.
2. Give the sweep the whole disk. On old files it would have a fifth of the state by 30 s, and serve about 80% (by arithmetic).
3. Keep the blocking store, and wait once for each level of all the chains that an entry or a batch of reads needs. Let a scan read ahead, in one read where its chunks are neighbors.

**Choice.** The third. Cold reads are cheap, since only one replica makes each, so a disk that is kept busy serves nearly all of them. What is refused is cold writes, a tenth of `grid`.

**Wrong guesses.** That the requests which timed out while warming were waiting for the disk. They had been refused at once, in words after which a stock client tries again, until it gave up.
Beyond 160 a second at a replica they get etcd's "too many requests". And that a wait for the disk should never count against a lease: a wait of half the time doubled every TTL. Only a tick that is half a second late is excused.

## Pacing

A throttled disk is quick until its budget is spent, and then stops everybody until the next tenth of a second. The background rested for twice as long as its last stint, which wasted two budgets
in three. The gate took each stopped tick for an overload. Both go by means now: of 32 steps, and of 100 ms.

## The runs

Nine cheap replicas on one machine, 2 GB, `grid` at 50,000 ops/s for 67 s and then a power cut. One run each.

| | first write, s | four fifths, s | share served from 10 to 30 s | chunks read on demand, a second |
| --- | --- | --- | --- | --- |
| before | 5.4 | 14 | 76 to 87% | 1,700 |
| abreast, and paced by means | 5.1 | 8 | 88 to 96% | 2,400 |

In both the store took 25 s or more to open, and nothing is saved before. The opening rested like the sweep, and walked up to four checkpoints that were about to be given up. It does neither now.
It then opened 6 s after the first write.

With all that follows, **one core** for each replica and 147 s of 35,000 ops/s, the first write came after 7.3 s. Four fifths were served after 14 s, and 86 to 96% from then on.

## A second blackout

One replica with 2 GB, under a group's writes and a ninth of its reads, served 4.9 s after a first power cut, and 11.3 s after a second. It replays 2,300 chunks a second, and had 20,000 in place of 8,000.
Once warm, it had begun to scrub all its files in a hurry, as after any opening, and its savepoints fell behind. The sweep has just read those files, so it does not.

That run also ended its warming with 6,000 chunks that were not at their places. The cleaner's moves are recorded when their file goes, from a list in memory, so a crash lost them for good. The next
replay would have had to open the whole store. A start compares each place with the index, and records the difference. A few chunks remain whose patch names a piece that has moved. They cost an opening if a replay meets one.

## A crashed worker

Its files are in the page cache, so the sweep always had 16 MB ready, and the state machine took those in before each entry. It takes them at ticks, of which it has few while it is behind.
With three replicas, 1 GB and 15,000 ops/s, the new worker served after 1.1 s in place of 2.7 (one run each, and the first had more to replay).

With four of nine killed at 2 GB and 50,000 ops/s, no request failed. The one that we looked at voted and took requests 2.4 s after its start, and was level with the others after about 5 s.
All were warm after 13.6 s, so **the aim of 3 s is missed** if it means that. On an idle virtual machine a GB takes 2.5 to 4 s, of which up to half goes to getting pages from the host.

## What failed

Reading a small map at once, before the replay needs it page by page, should have saved 4,000 reads. The replay was no quicker: 2,400 chunks a second against 2,300. We think that the kernel reads ahead there anyway.

## On separate machines

**The question.** With all this, nine separate cheap machines at 50,000 ops/s took 21 s to the first write, and then served a fifth of the load. One machine does not show that, even with one core for each replica.
Is it the length of the replay, the disk, or the processor?

It was all three. Each row is one real power cut at 2 GB, on one set of machines, and gives the time from the start until the fifth replica served.

| build | offered | served before | serves after, s | served from then on |
| --- | --- | --- | --- | --- |
| as above | 50,000 | 36,000 | 14.2 | 6,000 to 16,000 |
| with the four changes below, and a new limit on the queue | 50,000 | 32,000 | 11.2; 10.1 | 3,000 to 20,000 |
| the same | 30,000 | 27,000 | 7.1 | 10,000, and 20,000 from 27 s on |
| the same, and 100 ms more of a queue while cold | 30,000 | 29,000 | about 9 | no more |

- **Tables were not synced.** A real power cut took those of the last minute's files, and the opening had to search each. The rig's power cut keeps them.
- **The mean let it do so during the replay,** for eight of twelve seconds: a step that reads a whole file hardly moves a mean. During a replay the background goes by its last step.
- **The checkpointer's low priority starved the savepoints,** so that some replicas had 300 entries to replay in place of 70. It has its usual priority while one is late.
- **A replay did not count as an outage,** so every call was read, refused, and sent again. A cold replica also scrubs as slowly as one that replays.

They were not measured apart. **Both targets are missed at 50,000.** Those machines do not serve that load when they are warm. Once refusals take over 300 ms, clients send each call four times, and a replica's
0.7 of a core goes to its packets. The load's own machines were full too. Raising the replicas' priority did not end that. In one run a worker was replaced, probably since its own probe of the client port went unanswered.

The longer queue is kept for what it did on one machine, with two cores each, at 50,000 ops/s. One run each:

| | first write, s | four fifths, s | then |
| --- | --- | --- | --- |
| the four changes, and the new limit | 11.7, though it served renewals from 4.2 | 17.3 | 85 to 90% |
| and 100 ms more of a queue while cold | 6.2 | 11.3 | 82 to 90% |

## 20 GB

One replica with two cores and a cheap disk, on a busy machine. Loading took 621 s, against 56 for 2 GB. It then had 26.4 GB of memory and 28.3 GB of files, against 3.2 and 3.3.
It served 8.5 s after a power cut, and 7.1 s after a second one that came while it warmed. It replays 1,100 chunks a second, since each needs its own page and range of the map.
Its store was open after 35 s. A power cut before that has more to replay: 14,000 chunks in this run. The generator ran seconds late, so the run says nothing of the share that is served.
