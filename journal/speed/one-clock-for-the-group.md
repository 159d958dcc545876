# A group has one clock, the leader's entries, and no hub

2027-01-08

**Problem.** Each replica kept quiet for up to 5 ms after it had spoken. So a write waited at four unrelated clocks, and the leader made an entry whenever its own ran out:
260 to 310 a second on substation links, each with two syncs on every replica. On quick links a [hub](relay-votes-through-the-leader.md) made up for the many frames, with 300 lines in 16 files.

**How we knew.** On nine real machines of two cores, 54% of 50,000 ops/s failed. A trial with fixed rounds of 12 ms served it all, where rounds of 5 ms had a p99 of 2 s. So rounds must lengthen under load.

**Options.** All pace only the leader's entries, and let news leave at once. They differ in what sets the round.

- A fixed time. That is too long for one client on a quick link, or too short for a busy group. Not built.
- The rate of requests. Clients that wait for their replies look like any others, so a long round would cap them. Not built.
- The share of the processors that is in use. That misses disks and links, and a container does not show it. Not built.
- Half of the time that an entry takes to be sealed, from 1 to 10 ms. Whatever slows a majority shows in that, the kernel's work on packets included.

**Choice.** The last. The followers' batches come with their votes, so an entry that is made just before those arrive leaves them a whole round late. The leader therefore
waits up to half a round more for a majority's votes, and a fifth of a round for the rest. A tick waits up to 20 ms for the next frame, which spares 40 frames a second.

**Wrong guesses.** We expected the one clock to shorten writes by itself, as it had in a trial with rounds of 5 ms. With rounds of 10 it halves the syncs and leaves the median as it was.
The shorter waits come from the next two steps.

## Each step by itself

`BenchmarkRounds` in `internal/lab/sim` runs nine replicas with the shipped limits, and 2,000 writes and 2,000 reads a second. Times are simulated, at the replica, in ms.
Sending costs nothing there, and a disk or an entry takes between half and all of the time given. Each cell is one run of one seed.

| hop, write, apply | step | entries/s | a follower's frames/s | write p50, p99 | read p50, p99 |
| --- | --- | --- | --- | --- | --- |
| 5, 2, 1 | before | 312 | 293 | 29.4, 33.4 | 25.8, 33.3 |
| | one clock | 108 | 216 | 30.3, 38.8 | 22.7, 31.2 |
| | [apply on accept](apply-on-accept.md) | 145 | 145 | 21.8, 26.3 | 20.2, 30.5 |
| | [a point that falls](run-a-read-early.md) | 145 | 145 | 21.8, 26.2 | 20.1, 25.8 |
| | [early reads](run-a-read-early.md) | 145 | 145 | 21.8, 26.2 | 15.6, 19.7 |
| 5, 5, 4 (a busy machine) | before | 260 | 243 | 37.0, 42.0 | 30.7, 40.2 |
| | one clock | 99 | 196 | 38.0, 44.4 | 27.9, 34.4 |
| | apply on accept | 121 | 122 | 25.2, 35.7 | 25.5, 36.7 |
| | a point that falls | 121 | 121 | 25.3, 36.0 | 25.2, 31.2 |
| | early reads | 121 | 121 | 25.3, 35.9 | 17.5, 28.3 |
| 20, 2, 1 | before | 172 | 203 | 92, 102 | 94, 122 |
| | one clock | 99 | 191 | 95, 101 | 83, 112 |
| | apply on accept | 99 | 99 | 75, 81 | 88, 138 |
| | a point that falls | 99 | 99 | 75, 81 | 71, 91 |
| | early reads | 99 | 99 | 75, 81 | 53, 81 |
| 0.1, 1, 0.25 | before, with the hub | 475 | 970 | 4.8, 6.9 | 2.8, 4.8 |
| | one clock | 596 | 1,122 | 4.0, 6.2 | 1.9, 3.8 |
| | all | 740 | 871 | 3.5, 5.1 | 2.1, 3.6 |

Around the hub most of a follower's frames went to one peer, and without it they go to eight. So the last rows hide a cost, which only real processes show.

## On real processes

`bench/measure --small`, with 10 MB, disks in memory and windows of 4 or 5 s. Everything shared five cores with other work, which kept them 81 to 96% busy, so **the tails say little.**
Each cell has two runs, taken in turns. Nothing was run at full size, so the targets at 50,000 and 100,000 ops/s are not shown here, but [on a later page](rounds-at-full-load.md).

| three replicas, substation links, 5,000 ops/s | p50, ms | p99 | µs an operation | peers' packets an operation | disk writes a second |
| --- | --- | --- | --- | --- | --- |
| before | 46.1, 43.0 | 83, 69 | 321, 345 | 0.50, 0.54 | 920, 1,062 |
| one clock | 44.5, 43.5 | 87, 85 | 269, 283 | 0.45, 0.44 | 508, 525 |
| apply on accept | 41.5, 42.0 | 77, 98 | 264, 274 | 0.34, 0.34 | 525, 511 |
| both changes to reads | 38.9, 37.9 | 75, 81 | 260, 279 | 0.34, 0.35 | 527, 549 |

So the one clock saves a sixth of the processors' time and half of the disk's writes, and the other steps take 5 ms off the median. These runs show no gain in p99.

| nine replicas, no delay and no caps, 4,000 ops/s | p50, ms | p99 | µs an operation |
| --- | --- | --- | --- |
| before | 39.9, 39.9 | 137, 120 | 827, 890 |
| all steps | 18.7, 23.3 | 64, 65 | 915, 870 |

There the cores were full, and commits so slow that the old leader can seldom have been a hub. So this shows only that short cores lose nothing by its deletion. **Quick links with cores to spare,
where the hub saved 11 to 29%, remain to be measured.** If that cost matters, raise the shortest round for entries with several batches to 2 ms, as it was around the hub, before bringing the hub back.

With the leader killed, writes stalled for 189 ms, and with it paused for 209. No request failed.
