# On quick links, followers send their votes through the leader, which nobody has to trust

2027-01-04

**Problem.** Nine replicas on one machine used 14 cores at only 10,000 ops/s. Each replica sent to the other eight about
once a millisecond, and each message woke a writer, a reader and the consensus goroutine.

**How we knew.** `perf` on one replica showed 16,000 context switches a second, and a third of its time in switching and
waking. The protocol's own work was 9%.

**Options.** Votes and state hashes are signed, so they are evidence from any sender. The followers can therefore send
to the leader alone, which relays what they send, as a *hub*. All of these were built:

| | one machine, 10,000 ops/s: p50, cores | nine machines, 50,000 ops/s: p50, p99, cores |
| --- | --- | --- |
| all send to all | 6, 14.1 | 12.6, 53, 12.8 |
| a hub in strict step: one message each way for an entry | 7, 10.3 | 12.8, 29, 11.4 |
| the same, but state hashes and seals leave at once | 5, 10.4 | 11.8, 30, 11.7 |
| they leave at once, with an entry every 1.5 ms, committed or not | | 11.2, 33, 12.4 |
| the same every 2.5 ms | 6, 10.0 | 12.0, 27, 11.6 |

**Choice.** A hub, in which state hashes and seals leave at once, and entries are 2 ms apart or more. In a later run on
one machine at 50,000 ops/s, with checkpoints off, that used 14.7 cores against 16.5, and the waits were the same: p50
8 ms, p99 about 24. At the peak it makes no difference, since rounds are long and batches large.

**Wrong guesses.** Three, told below. We expected the fixed cost to fall by more than half, and it fell by a quarter. We
thought strict step best. And we thought that backing off was enough for a slow link.

## How the options were measured

The hosts are noisy, so the settings took turns every 3 s inside one run of `grid` at 2 GB. Cells are medians over the
seconds, in ms, with the cores that all nine used. The host of the one machine was too busy in that run to compare waits
at 50,000.

## Why the hub needs no trust

Each replica still counts the votes itself, so no lemma of the proof changes. At every tick all replicas send to all as
before, so no time bound changes either. The hub is a short cut, and may be wrong in any way.

Reads needed one change. A vote echoed only its receiver's read probe. Now it echoes every seat's probe, so one
signature serves all readers, and a new probe need not wait for the answers to the last.

## When the hub is used

A hub adds two hops to a write, and multiplies the leader's traffic. So the leader offers it only while commits take
under 8 ms and entries have several batches each. One client at a time, or a substation link, never meets it. The offer
is a limit on a batch's size, which rises by 256 bytes after each good tick and halves after a bad tick. Larger batches
go direct.

## The wrong guesses

- 16 messages in place of 72 cut the fixed cost by only a quarter. Two synced writes for each entry, and the runtime's
  own waking, are most of what is left. And a machine that is less busy sleeps and wakes more.
- Strict step sends least. But a round is then a whole disk write, and a write took three or four rounds. On one machine
  at 50,000 ops/s its p50 was 14 ms, against 9 before.
- On 100 Mbit/s with no delay, commits were quick again as soon as the hub stopped, so it started again at once: p50 39,
  p99 83. Now each failed try waits four times as long as the last, up to a minute: p50 23, p99 49.

## What the simulator found

The hub was turned on and off every 300 ms.

- A replica that had handed a batch to a hub, and then became leader, ordered the batch without sending it to any peer.
- An old bug: a batch that was sent again kept its age in the inbox, and could expire just before it was wanted.
- Another old bug: a reset's leader counted founders whose alarm was still raised as absent. It stepped down, and a
  second epoch opened.
- Relayed votes were a list by seat, mostly empty, and a paused replica's mailbox of such lists passed the bound on
  memory.

## What is left of the tail on one machine

All nine replicas write a checkpoint at once, to one disk. Meanwhile the log's mean write went from 2 ms to between 4
and 13, and a second's p99 from about 22 to between 40 and 120. Writing at 28 MB/s in place of 64 gave a p99 of 28
against 41 in one pair of runs, and 50 against 35 in the next, so the rate stays as it was.

Between checkpoints, turning off the garbage collector or the scrubbing of memory each took a second's p99 from 22 to
about 16. Turning off the scrubbing of the disk changed nothing. With all three off it was worse, probably because the
host was busy. None of this is firm.

**Since then.** The tail during a checkpoint came from [deleting old files](overwrite-old-segments.md). [Overturned](one-clock-for-the-group.md): there is no hub.
