# Getting a checkpoint over a slow link

**Problem.** Under full load a checkpoint differs from the last by about 30 MB for each second between them. A
substation's link has 5 to 8 MB/s to spare. A replica that always fetches the newest never gets any.

**Options.**

1. *The leader puts off the next checkpoint* while somebody lacks the last. This was built first (`keepsBase`, removed in
   `3e2f9d1`). The log must stay bounded, so it could wait only 100 to 140 s, and 2 GB take 300 s or more. And while it
   waited, every other replica that restarted had that much more to replay.
2. *Peers keep the old checkpoint and its log.* The log is the larger and unbounded part.
3. *Peers keep the checkpoint; the fetcher keeps the log.* It is sent every entry anyway.

**Choice.** The third. A fetcher follows the newest checkpoint through one change, by when a fast link is done, and then
settles. A peer keeps one such checkpoint for as long as it is asked for, which fits the bound on the disk. Nothing new has
to be believed: the newest is still wanted behind it, so the worst that a corrupt choice can do is waste a round of asking.
The choice is given up when it is refused, or after 64 checkpoints, when the log would outgrow the disk.

A replay that passes old checkpoints no longer writes them. And a review of the collected entries costs 3 ms for each
25,000, so with many it is made less often than every tick.

`TestRefillEndsOnALinkSlowerThanTheStateChanges` fails on every seed if the fetcher never settles.
[PERFORMANCE.md](../docs/PERFORMANCE.md) has the refill of 2 GB over 100 Mbit/s.

**Left.** Two replicas that settle on different checkpoints are served one after the other. A link that needs more than
64 checkpoints' time, a quarter of an hour under full load, never finishes until the load falls; it serves through its peers.

**Since then.** The leader does put a checkpoint off in one case:
[during a refill, when checkpoints are far larger than the log](67-loading-and-refilling.md).
