# A hub that nobody has to trust

**Problem.** Nine replicas on one machine used 14 cores at only 10,000 ops/s. `perf` on one of them showed 16,000
context switches a second, and a third of its time in switching and waking. The protocol's own work was 9%. Each replica
spoke to the other eight about once a millisecond, and each message woke a writer, a reader and the core.

**Idea.** Words and stamps are signed, so they are evidence from anybody. Let the followers speak to the leader alone,
and let it pass on what they say. Each still counts for itself, so no lemma changes. At every tick all speak to all as
before, so no time bound changes either: the hub is a short cut, and may be wrong in any way.

Reads needed one change. A word echoed only its receiver's probe. Now it echoes every seat's, so one signature serves
all readers, and a new probe need not wait for the answers to the last.

**Options**, all built. The hosts are noisy, so the settings took turns every 3 s inside one run of `grid` at 2 GB.
Cells are medians of the seconds, in ms, with the cores that all nine used. The host of the one machine was too busy in
that run to compare waits at 50,000.

| | one machine, 10,000 ops/s: p50, cores | nine machines, 50,000 ops/s: p50, p99, cores |
| --- | --- | --- |
| all speak to all | 6, 14.1 | 12.6, 53, 12.8 |
| a hub in strict step: one message each way for an entry | 7, 10.3 | 12.8, 29, 11.4 |
| the same, but stamps and seals leave at once | 5, 10.4 | 11.8, 30, 11.7 |
| they leave at once, with an entry every 1.5 ms, committed or not | | 11.2, 33, 12.4 |
| the same every 2.5 ms | 6, 10.0 | 12.0, 27, 11.6 |

**Choice.** News leaves at once, and entries are 2 ms apart or more. In a later run on one machine at 50,000 ops/s, with
checkpoints off, that used 14.7 cores against 16.5, and the waits were the same: p50 8, p99 about 24. At the peak it
makes no difference, since rounds are long and batches large.

**When.** A hub adds two hops to a write and multiplies the leader's traffic. So the leader offers it only while commits
take under 8 ms and entries have several batches each. One client at a time, or a substation link, never meets it. The
offer is a size of batch, which rises by 256 bytes each good tick and halves after a bad one; larger batches go direct.

**Wrong guesses.**

- I expected 16 messages in place of 72 to cut the fixed cost by more than half. It cut a quarter. Two synced writes for each
  entry and the runtime's own waking are most of what is left, and a machine that is less busy sleeps and wakes more.
- I thought strict step best, as it sends least. But a round is then a whole disk write, and a write took three or four.
  On one machine at 50,000 ops/s its p50 was 14 ms against 9 before.
- I thought that backing off was enough for a thin link. On 100 Mbit/s with no delay, commits were quick again as soon as
  the hub stopped, so it started again at once: p50 39, p99 83. Now each failed try waits four times as long as the
  last, up to a minute: p50 23, p99 49.

**What the simulator found**, with the hub turned on and off every 300 ms.

- A replica that had handed a batch to a hub, and then became leader, ordered it without sending it to anybody.
- An old fault: a batch that was sent again kept its age in the inbox, and could expire just before it was wanted.
- Another: a reset's leader counted founders that were still alarmed as absent, stepped down, and a second epoch opened.
- Relayed words were a list by seat, mostly empty, and a paused replica's mailbox of them passed the bound on memory.

## What is left of the tail on one machine

A checkpoint is written by all nine at once, to one disk. Meanwhile the log's mean write went from 2 ms to between 4 and
13, and a second's p99 from about 22 to between 40 and 120. Writing at 28 MB/s in place of 64 gave a p99 of 28 against 41
in one pair of runs and 50 against 35 in the next, so it stays as it was. Between checkpoints, turning off the collector
or the scrubbing of memory each took a second's p99 from 22 to about 16, and the scrubbing of the disk changed nothing.
With all three off it was worse, probably because the host was busy: none of this is firm.
