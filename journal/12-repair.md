# Repair: fetching pieces, and knowing when to stop

**Problem.** A damaged shelf must fetch only what it lacks, from several peers, without filling a slow
link's queue. And the group resets on a replica's word that a piece is nowhere to be had, so that word
must not come from a flipped bit or a peer that is merely slow.

## Choices

- **One loop for saving, checking and repair.** A round walks from the root and gets each missing piece
  from a snapshot or a peer. A round that fetched anything is followed by one that must find nothing
  missing. Wants are summed as they are made and settled, so a round with damaged lists concludes nothing.
- **Stuck takes two fruitless rounds**, in which each reachable peer refuses each missing piece. Between
  them the shelf throws away its index and reads the disk again. Silence is not refusal, and a peer
  that is still saving that root keeps silent. The verdict has a checksum, and lapses in a second without replies.
- **The window follows the quickest reply of each tick.** A queue on the link delays every reply; a peer
  that is busy with its own disk delays only its own. Late replies still count, and lengthen the timeout.
  On simulated links scaled to 100 and 10 Mbit/s, the test requires 80% of the link's rate with under
  10% of waste. It has not been measured on a real slow link.
- **Refusal in bulk.** At first an ask named 32 hashes and a refusal repeated them. Arithmetic showed
  that with half of the chunks gone everywhere, two rounds with eight peers would take 135,000 asks, over
  20 s at a round trip of 10 ms. Now a peer that has been refusing is asked for 512 at a time, and
  refuses them all with the checksum of the ask.
- **Salvage keeps only what can be proved against the root.** Chunks under a node that nobody has are
  dropped even if they are on the disk, since they may be from another position in the log. The price is
  that losing every copy of one of the top few nodes loses the whole checkpoint.

## Measured

The benchmark of [the shelf](11-shelf.md), on the same busy machine. One thread plays the asker and all
its peers, so it pays for the serving too, and there is no network.

| | seconds | received |
| --- | --- | --- |
| 2 GB into an empty shelf | 10.7 | |
| one rotten chunk, from the hit until held | 0.8 | 3,964 bytes |
| half of the chunks gone everywhere, until stuck, eight peers | 2.7 | 291 KB |
| salvage of that, until held | 2.4 | |

The first version wrote one slice of the fetched pieces in each step and moved the rest up, which was 30%
of a fetch's processor time. Now a step writes them all, and still syncs them in parts.

**Since then.** On a real slow link [a refill at first never ended](63-refill-on-a-slow-link.md), though this window was
not to blame. The fetcher now [settles on one checkpoint](49-pursuit.md), and
[asks for more at once on a fast link](48-healing-in-seconds.md).
