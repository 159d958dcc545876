# Warming leaves requests their share of the disk, and cold chunks do not cross the links

2027-01-10

**Problem.** After a power cut under `grid` at 2 GB, 99% of the load should be served at 15 s. About 88% was.

**How we knew.** Each replica printed its reads once a second. The disk gave all of its 40 MiB/s, but requests got only 2,200 of its 3,000 reads. The sweep spent each tenth of a second's bytes early, the disk then stopped for everybody,
and the gate took that wait for too many requests.

**Options.**

- *Pace:* the sweep counts the bytes that requests read too. While the sum is over 38 MiB/s, it rests up to six times as long as it works, in place of twice.
- *Escort* ([the patch](escort-cold-writes.patch)): a cold write has nine disks read the same chunk. So when the gate has no room for one, its origin reads the chunk, sends it to all on the repair lane, and submits the write 60 ms later.
  A peer takes a chunk only if it has its leaf's hash. The links get at most 2,500 chunks a second.
- Not built: see [the limit](#the-limit).

Nine cheap replicas on one machine of 32 cores, 2 GB, `grid` at 50,000 ops/s from 20,000 TLS clients, and a power cut after 16 s of load. **Each row is one run.** Two more were cut off by their time limit. Counts are one replica's, for a second, at 12 to 25 s.

| | first write, s | failed at 10 to 15 s | at 15 to 20 | at 20 to 27 | median, ms | read for requests | taken from peers | warmed in all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 5.4 | 17% | 12% | 11% | 63 | 2,300 | | 9,100 |
| *escort* | 6.4 | 13% | 11% | 9% | 81 | 2,200 | 1,400 | 10,600 |
| *escort*, while the host took 2% | 6.1 | 87% | 78% | 22% | | | | |
| *escort* and *pace* | 7.1 | 11% | 5.5% | 5% | 76 | 3,100 | 1,300 | 9,100 |

**Choice.** *Pace*. It gives requests the whole of the disk's reads, and costs the warming a seventh of its speed. **Its gain was measured at this size only beside *escort*.** Alone, among three replicas with a quarter of the data and rates on a busy machine, it took requests' reads from about 620 to 660 of 750, and as many failed as without it.
On a disk that is never stopped, warming under load is up to 2.3 times slower, by arithmetic.

*Escort* works, and is the only way we know past the disk's limit. But it gained one to four points, for 18 ms of every request and about 20 Mbit/s of each link over the run. The first write was later in all three of its runs.
And one of them collapsed for 12 s, when the rig's wire ran late; we do not know that the escorts were the cause. Separate machines are short of processors and not of disks, so its packets would cost more there.

**Wrong guesses.** That nearly all escorts would be used: 1,400 were, of 2,500 allowed. Among three replicas with a quarter of the data and rates, a quarter of those that arrived were late or not needed, and a lead of 80 ms did little better than 40.
Also that the store's opening could share the disk. With half of it, the first write came after 5.7 s in place of 8, but the opening took until 21 s in place of 11, and nothing is saved before (one run each, at that small size).

## Where the time goes

| from, s | |
| --- | --- |
| 0 | The process starts, reads its log and the top of the map, and has a roll call. |
| 0.6 to 1.3 | It replays: 5,000 to 9,000 chunks, and for nearly each a page or a range of the map. That is 2 s of waiting for the disk, or more. |
| 4 to 6 | It serves. The opening takes the disk, for about 100 MB. |
| 7 to 10 | The store is open, and the sweep begins. Of 940,000 chunks it reads 7,000 a second. |

## The limit

This is arithmetic. Under Zipf's 0.99, over two fifths of the keys that are asked for are cold at first, and the tail is so long that this falls only as fast as the sweep goes. That is about 4,600 cold writes a second, which every replica reads for,
and 1,000 cold reads at each. A disk makes 3,000, and each takes 6.5 KB of its bytes for a chunk of 2.5. With the rest, the sweep warms 1% of the state in a second.

So **the disk alone allows about 95% at 15 s, and 99% after about 40.** These would move that:

| | 99% after, s |
| --- | --- |
| Read chunks past the page cache, in sectors, which leaves the sweep half as much again | about 30 |
| Keep hot chunks together, and sweep those first. It needs minutes of history: with the benchmark's 20 s, a third of the keys would still be cold. | about 15, in a group that has run for long |
| Escorts of which none is wasted, on links that are then 85% full | about 15 |
| Have each replica sweep another ninth, and lend it. The links add a sixth to the disk's bytes. | about 35 |

**On separate machines the processor is the limit,** at about one core for each replica. In two profiles of 15 s after a power cut, the checkpointer took 29% and 34% of it, mostly to index the tables and walk the checkpoints. Reading cold chunks for writes took 6% in the first.
