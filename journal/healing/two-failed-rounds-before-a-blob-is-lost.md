# A blob counts as lost only after two rounds in which every peer refuses it

2027-01-04

**Problem.** A damaged checkpoint store must fetch only the blobs that it lacks, from several peers, without filling a
slow link's queue. And the group resets on a replica's report that a blob is nowhere to be had, so that report must not
come from a flipped bit, or from a peer that is merely slow.

**How we knew.** Not recorded.

**Options.** Alternatives are recorded only for refusals. With 32 hashes in a request, and half of the chunks gone
everywhere, two rounds with eight peers would take 135,000 requests: over 20 s at a round trip of 10 ms. With refusals
in bulk, 512 at a time, the same case took 2.7 s and 291 KB in a benchmark with no network.

**Choice.** One loop saves, checks and repairs. A *round* walks from the root and gets each missing blob from a snapshot
or a peer. A checkpoint is *stuck* only after two rounds in which each reachable peer refuses each missing blob. Between
the two rounds the checkpoint store throws away its index and reads the disk again.

**Wrong guesses.** Not recorded as guesses. The first version refused 32 hashes at a time by repeating them, until
arithmetic showed the cost. It also wrote one slice of the fetched blobs in each step and moved the rest up, which was
30% of a fetch's processor time. Now a step writes them all, and still syncs them in parts.

## The rules

- **A round that fetched anything is followed by a round that must find nothing missing.** Wanted blobs are summed as
  they are listed and as they are settled, so a round with damaged lists concludes nothing.
- **Silence is not refusal.** A peer that is still saving the same root does not reply. The finding that a checkpoint is
  stuck has a checksum, and lapses after a second without replies.
- **The window of requests follows the quickest reply of each tick.** A queue on the link delays every reply, but a peer
  that is busy with its own disk delays only its own replies. Late replies still count, and lengthen the timeout. On
  simulated links scaled to 100 and 10 Mbit/s, the test requires 80% of the link's rate with under 10% of waste. This
  had not been measured on a real slow link.
- **A peer that has been refusing is asked in bulk,** and refuses all the hashes with the checksum of the request.
- **Salvage keeps only what can be verified against the root.** Chunks under a tree node that nobody has are dropped
  even if they are on the disk, since they may be from another position in the log. The price is that losing every copy
  of one of the top few nodes loses the whole checkpoint.

## Measured

The benchmark of [the checkpoint store](../storage/checkpoints-have-no-manifest.md), on the same busy machine. One
thread plays the fetcher and all its peers, so it pays for the serving too, and there is no network.

| | seconds | received |
| --- | --- | --- |
| 2 GB into an empty checkpoint store | 10.7 | |
| one corrupt chunk, from its discovery until the checkpoint is held | 0.8 | 3,964 bytes |
| half of the chunks gone everywhere, until stuck, eight peers | 2.7 | 291 KB |
| salvage of that, until held | 2.4 | |

**Since then.** On a real slow link [a refill at first never ended](one-log-fetch-at-a-time-in-a-refill.md), though this
window was not to blame. The fetcher now [settles on one checkpoint](settle-on-one-checkpoint-to-fetch.md), and
[requests more at once on a fast link](reserve-memory-and-read-in-bulk.md).
