# A slow fetcher settles on one checkpoint, and its peers keep that checkpoint

2027-01-04

**Problem.** Under full load a checkpoint differs from the last by about 30 MB for each second between them. A
substation's link has 5 to 8 MB/s to spare. A replica that always fetches the newest checkpoint never completes any.

**How we knew.** By that arithmetic, while finding out why [a refill on a slow
link](one-log-fetch-at-a-time-in-a-refill.md) never ended. `TestRefillEndsOnALinkSlowerThanTheStateChanges` fails on
every seed if the fetcher never settles.

**Options.** (1) The leader puts off the next checkpoint while a replica lacks the last. The log must stay bounded, so
the leader could wait only 100 to 140 s, and 2 GB take 300 s or more. While it waited, every other replica that
restarted had that much more to replay. (2) Peers keep the old checkpoint and its log. The log is the larger part, and
unbounded. (3) Peers keep the checkpoint, and the fetcher keeps the log, since it is sent every entry anyway.

**Choice.** The third. A fetcher follows the newest checkpoint through one change, by when a fast link is done, and then
settles. A peer keeps one such checkpoint for as long as it is requested, which fits the bound on the disk. The fetcher
gives up its choice when it is refused, or after 64 checkpoints, when the log would outgrow the disk.

**Wrong guesses.** We built the first option first (`keepsBase`, removed in `3e2f9d1`).

## Details

Nothing new has to be trusted. The newest checkpoint is still wanted after the chosen one, so the worst that a corrupt
choice can do is waste a round of requests.

A replay that passes old checkpoints no longer writes them. A review of the collected entries costs 3 ms for each
25,000, so with many entries it is made less often than every tick.

[A page of results](../results/2027-01-04-refill-on-slow-links.md) has the refill of 2 GB over 100 Mbit/s.

## What is left

Two replicas that settle on different checkpoints are served one after the other. A link that needs more than 64
checkpoints' time, a quarter of an hour under full load, never finishes until the load falls. Its replica serves through
its peers meanwhile.

**Since then.** The leader does put a checkpoint off in one case: [during a refill, when checkpoints are far larger than
the log](load-checkpoints-in-disk-order.md).
A peer also [keeps several such checkpoints](refill-from-memory-in-the-links-spare-time.md), while there is room.
