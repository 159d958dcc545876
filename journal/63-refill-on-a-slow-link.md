# A refill on a slow link

**Problem.** A wiped replica on a substation link (10 ms round trips, 100 Mbit/s) must serve through its peers within
30 s, and become whole at 70% of the link's spare rate. That had been tested only in the shelf's own simulation, with no
log beside it. On nine 4-core virtual machines, with 2 GB and `grid` at 50,000 ops/s, **it never healed at all**. After
70 s it had received 593 MB, of which 3 MB were checkpoint, and `/readyz` said 503 in 41 samples of 67.

There were four causes, each hidden by the one before. A healthy replica receives about 40 Mbit/s, so 60 are spare.

## 1. The log's fetches drowned the link

The first guess was the shelf's window. But that follows delay, and had politely shrunk to nothing. The core fetched
records eight runs at a time, a megabyte each, and asked again after 200 ms. Once the link had a queue, every answer was
late and every live batch looked lost, so more was asked for. Pulses waited behind it all, and the replica lost its leader.

The core has no clock, but it has a free measure of the queue: the age of the quickest peer's echo.

- **First try:** when echoes are late, a fetch waits for an answer. It changed nothing (8 MB of checkpoint in 32 s).
  *Any* answer released the next fetch, so the backlog kept itself going. And the fetch that stands in for a stalled
  leader went round the limit, at every tick.
- **Kept:** only the answer to the *last* fetch releases the next; that holds for the whole of a refill, and not only
  once there is a queue; and a replica that is being refilled gives live batches 200 ms to arrive.
  It had 63 MB of checkpoint after 13 s, and was ready throughout.
- **What that broke.** Holes that every peer had refused took the one slot again each second. With many of them a
  group never concluded that its data was gone, and never reset. The simulator's seeds did not find it; a reader did (`5a725e0`).

## 2. The checkpoint moved on

The fetch takes over 300 s, and by arithmetic 57% of the chunks change in 170 s, so turning to each new checkpoint
never ends. Putting off the next checkpoint for that long would have given every replica 1.3 GB of log to replay after a
power cut. So the fetcher settles on one, and its peers keep that for it (`core/pursuit.go`).

## 3. The peers stopped keeping it

A peer kept the checkpoint for 3 s after it was last asked. A peer that had been late once was passed over for 3.2 s.
At 292 s the fetch found that nobody had the rest, spent 14 s hearing so, and began again on a newer one.
Now the fetcher reminds every peer, more than once a second.

## 4. Clients stayed

The replica was whole in 499 s, but the clients' p99 went from 61 to 150 ms. Their relayed calls queued behind the
refill, and took the rate of the fetch from 62 to 48 Mbit/s. Hedging seldom moved them, since another replica was not
twice as quick. Now a reply says that its replica is under repair, and our own client goes elsewhere. Stock clients
stay, and are served.

[PERFORMANCE.md](../docs/PERFORMANCE.md#a-refill-on-substation-links) has the result.

## Later: values of a megabyte

Every test had small values. Reading the code showed that a chunk with one large value cannot be split to suit the link,
while an ask was made again after at most 2.7 s and its reply ignored after 5. The copies filled the link, so every
reply came too late, for ever. Now a reply is welcome for a minute, and one with a huge piece may stretch the wait to
30 s. Other replies may not, or one paused peer would make every lost ask that dear.

In the shelf's simulation, with eight peers sharing one link evenly, these are the bytes received for each that was
needed. Before, the state was 40 MB; after, 100.

| Mbit/s | 1.4 MB values, before | after | 4 MiB rows, before | after |
| --- | --- | --- | --- | --- |
| 100 | 1.1 | 1.1 | 3.6 | 1.9 |
| 10 | no progress | 1.5 | no progress | 3.2 |
| 4 | no progress | 2.0 | no progress | a fifth done after 15 |

Only a session with many large responses in flight makes a row of 4 MiB. Pieces that can be sent in parts would cure
the last case, but need a new message.
