# The node reads and writes the control lanes itself, on one connection for each pair

2027-01-08

**Problem.** Each frame between replicas woke a writer at one end, and a reader and then the node at the other. A third of their packets only acknowledged others.

**How we knew.** In a follower's profile the readers and writers took nearly as much as the node itself: 0.53 s against 0.62, of 3.4. A trial in which the node polled every millisecond had saved up to 0.12 cores.

**Options.** Nine replicas shared four cores with a load of 1,000 ops/s, over round trips of 10 ms, on a very busy machine. The cores were over 80% busy, so a build that saves CPU spends it on more rounds.
Writes to the log's device count those. Three runs each, in turns:

| | CPU for an operation, ms | device writes a second | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| a reader and a writer for each peer | 2.54, 2.47, 2.74 | 542, 577, 544 | 65, 61, 66 | 128, 130, 162 |
| the node reads and writes, and each frame wakes it | 2.54, 2.45, 2.33 | 620, 540, 458 | 56, 61, 70 | 109, 160, 145 |
| the same, but after frames have come it rests for 1 ms | 2.38, 2.40, 2.32 | 829, 886, 564 | 49, 47, 59 | 83, 68, 162 |

With three replicas, no delay and 200 ops/s, the rest costs time:

| | p50, ms |
| --- | --- |
| before | 4.5, 4.3, 4.7 |
| always resting | 5.4, 5.0, 5.4 |
| resting only while batches take 16 ms or more (**chosen**) | 4.2, 4.0, 5.4 |

One connection for both directions took five replicas from 2.27 to 2.49 packets for an operation, to 1.83 to 1.96. Nine idle replicas took 14.9 and 16.5% of a core, against 17.2 to 19.1.

**Choice.** `Send` encrypts and writes at once, and never blocks: what the kernel refuses waits in a buffer of 1 MiB, beyond which frames are dropped. `Poll` takes at most 64 KiB from each peer. The other three
lanes keep their goroutines, so the node never decodes a large frame.

The lower seat dials. Each end sends a ping every second, and hangs up after six in which it has read nothing. No state outlives a connection, so that also cures whatever rots in one.

**Wrong guesses.**

- That deleting the goroutines was the gain. By itself it gained nothing that we could measure under load. Go's runtime cannot let a goroutine wait for both sockets and channels, so a frame still wakes one
  goroutine, which wakes the node. The trial's gain had come from its polling, which read several frames at each waking.
- That it does not matter who dials. A higher seat with a wrong address for a peer would have exchanged heartbeats as if all were well, while its large batches and repairs went nowhere. So it says
  nothing on the control lane unless one of its own connections is up.

## What is left

Nothing here has been run at full size. From the sizes, a follower's link at 100,000 ops/s should carry about 74 Mbit/s in and 79 out, and the leader's 85 out, at 200 rounds a second. The target is 75.

- Over half of an entry's 500 bytes repeat the entry before it: the certificate, the roster and the base. Leaving those out would save the leader 3.5 Mbit/s, and the entry's hash would check what is rebuilt.
- Half as many rounds would save 3 Mbit/s on each link, and 6 on the leader's.
- The pacing knows when the node can next speak, and could choose the rest better than a fixed millisecond does.
