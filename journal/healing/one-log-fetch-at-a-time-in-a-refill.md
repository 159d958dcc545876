# A replica that is being refilled has one fetch of the log outstanding at a time

2027-01-04

**Problem.** A wiped replica on a substation link (10 ms round trips, 100 Mbit/s) must serve through its peers within
30 s, and be refilled at 70% of the link's spare rate. A healthy replica receives about 40 Mbit/s, so 60 are spare. That
had been tested only in the checkpoint store's own simulation, with no log beside it.

**How we knew.** On nine 4-core virtual machines, with 2 GB and `grid` at 50,000 ops/s, **the replica never healed at
all**. After 70 s it had received 593 MB, of which 3 MB were checkpoint, and `/readyz` said 503 in 41 samples of 67.
There were four causes, each hidden by the one before. The first was that fetches of the log filled the link.

**Options.** (1) While echoes are late, a fetch waits for any answer. That changed nothing: 8 MB of checkpoint in 32 s.
(2) Only the answer to the *last* fetch releases the next, for the whole of a refill. The replica had 63 MB of
checkpoint after 13 s, and was ready throughout.

**Choice.** The second. A replica that is being refilled also gives live batches 200 ms to arrive. The other three
causes have their own fixes, below. [A page of results](../results/2027-01-04-refill-on-slow-links.md) has the
result.

**Wrong guesses.** We first blamed the checkpoint store's window of requests. But that window follows delay, and had
already shrunk to nothing.

## 1. Fetches of the log filled the link

The consensus node fetched records eight runs at a time, a megabyte each, and asked again after 200 ms. Once the link
had a queue, every answer was late and every live batch looked lost, so the node asked for more. Heartbeats waited
behind all of it, and the replica lost its leader.

The consensus node has no clock, but it has a free measure of the queue: the age of the quickest peer's echo. The first
option used that measure. It failed because *any* answer released the next fetch, so the backlog kept itself going. And
the fetch that replaces a stalled leader's sending bypassed the limit, at every tick.

The second option broke something else. Holes that every peer had refused took the one slot again each second. With many
such holes a group never concluded that its data was gone, and never reset. The simulator's seeds did not find that. A
reader did (`5a725e0`).

## 2. The checkpoint moved on

The fetch takes over 300 s, and by arithmetic 57% of the chunks change in 170 s, so a fetcher that turns to each new
checkpoint never finishes. Putting off the next checkpoint for that long would have given every replica 1.3 GB of log to
replay after a power cut. So the fetcher [settles on one checkpoint](settle-on-one-checkpoint-to-fetch.md), and its
peers keep that checkpoint for it (`core/pursuit.go`).

## 3. The peers stopped keeping it

A peer kept the checkpoint for 3 s after the last request. A peer that had been late once got no request for 3.2 s. At
292 s the fetcher found that nobody had the rest, spent 14 s on the refusals, and began again on a newer checkpoint. Now
the fetcher reminds every peer, more than once a second.

## 4. Clients stayed

The replica was complete in 499 s, but the clients' p99 went from 61 to 150 ms. Their forwarded calls queued behind the
refill, and took the rate of the fetch from 62 to 48 Mbit/s. Hedging seldom moved the clients, since another replica was
not twice as quick. Now a reply says that its replica is under repair, and our own client goes elsewhere. Stock clients
stay, and are served.

## Later: values of a megabyte

Every test had small values. Reading the code showed that a chunk with one large value cannot be split to suit the link,
while a request was repeated after at most 2.7 s and its reply ignored after 5. The copies filled the link, so every
reply came too late, for ever. Now a reply is accepted for a minute, and a reply with a huge blob may stretch the
timeout to 30 s. Other replies may not, or one paused peer would make every lost request that costly.

These are the bytes received for each byte that was needed, in the checkpoint store's simulation, with eight peers
sharing one link evenly. The state was 40 MB before, and 100 after.

| Mbit/s | 1.4 MB values, before | after | 4 MiB rows, before | after |
| --- | --- | --- | --- | --- |
| 100 | 1.1 | 1.1 | 3.6 | 1.9 |
| 10 | no progress | 1.5 | no progress | 3.2 |
| 4 | no progress | 2.0 | no progress | a fifth done after 15 |

Only a session with many large responses in flight makes a row of 4 MiB. Blobs that can be sent in parts would fix the
last case, but need a new message.
