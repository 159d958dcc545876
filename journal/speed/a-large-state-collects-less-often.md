# A large state gets three times the room for garbage

2027-01-08

**Problem.** At 2 GB, `grid` had a p99 of [70 to 91 ms](../results/2027-01-08-a-full-minute-against-ad3443f.md) at 50,000 ops/s, and 242 at 100,000. The aims are 70 and 100.

**How we knew.** [Most of the worst moments](background-work-gives-way.md) came with a collection. At 2 GB one scans about 70 MB, and takes 80 ms of the processors. The heap could grow by 160 MiB between two, whatever the bound on memory allowed.

**Options.** (1) More room, as far as the bound has it. (2) Less garbage: a replica makes 50 MB a second at 50,000 ops/s. (3) Keep the checkpointer's low priority while a checkpoint makes the savepoints late.

**Choice.** The first: a fifth of the state, between 160 and 480 MiB. The runtime's limit follows the bound as before, and nothing changes below 800 MiB. The second was not built.
The third was to take turns with the present rule in the run at 50,000, but no savepoint was late in that run's worst seconds. It was not tried at 100,000, where they are, and it would lengthen a replay after a power cut.

**Wrong guesses.** That the earlier runs' peak of 170 to 200 ms at about 40 s might be the history reaching its limit. The state's size stood still from the start. See below for what does happen then.

## Numbers

Nine cheap replicas with 2 GB, freshly loaded, and disks in memory. No request failed. **The runs were not in turns,** since the one without the change met a busy host and did not end, and the machine's speed varies by 15%.
Each "after" is one run, with no time stolen, and with a probe that timed the actors.

| `grid` | | s | p50, ms | p99 | p99.9 | µs an operation | collections | memory, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 50,000 ops/s | before, three runs | 60 | 43 to 48 | 70 to 91 | 100 to 174 | 169 to 202 | | |
| | **after** | 70 | **42.5** | **62** | 77 | 160 | 9 | 3.65 |
| 100,000 | an earlier commit | 25 | 80 | 242 | | 136 | | |
| | **after** | 48 | 71 | **135** | 201 | 127 | 11 | 3.83 |

That earlier commit also had one run at 50,000 with a p99 of 63 ms and 160 µs, so these runs alone do not prove the gain. The bound on memory is 4.18 GB. **The aim at 100,000 is missed:** even its calm seconds have a p99 of 104 to 120.

## What a checkpoint costs

At 50,000 ops/s checkpoints began at 14, 36 and 58 s, and each took two or three seconds. So the second ends at about 40 s, and is the likely cause of the earlier peaks. In this run they raised a second's p99 only to 70 ms.

At 100,000 one comes every 11 s, and the worst seconds, of 150 to 230 ms, come two to four seconds later. On all nine replicas at once the checkpointer then works without a pause, at its usual priority since a savepoint is late.
Garbage doubles, and the state machine is busy for up to 80% of the time, against 63%.
