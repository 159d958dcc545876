# Bad memory is cured by replay, not by a reset

**Problem.** Our design on paper, before there was any code, resets the group when no digest can reach a majority, and repairs bad memory by
fetching chunks from peers. But peers move on 30,000 times a second, so the chunk as it was at my position is usually
gone. And a reset after a 3/3/3 split has to choose one of three states, with no way to know which is right.

**Options.**

1. Peers keep old versions of chunks, or undo records. Copying a chunk on each write is 120 MB/s at full load.
2. Order a snapshot, and fetch what differs. 20 ms of lag is already more than 1 MiB.
3. Load the last checkpoint, keeping the chunks in memory that still match it, and replay the log.

**Choice.** The third. The checkpoint's root and the log are both signed, so replay gives the right state on any number
of replicas at once, with no traffic, no loss and no new epoch. When digests split, all who differ replay. A reset
remains as the last resort, after three replays have not helped, which takes a state machine that is not deterministic
or checkpoints that were forged by a majority.

**Cost.** Time: a replica that finds one bad bit serves through its peers until it has replayed, which is seconds at
2 GB. If a majority finds bad bits at once, the group stalls for that long, where a reset would take under a second and
might keep a wrong value for ever. In the simulator a 3/3/3 split stalls writes for at most 0.46 s.

**What failed.**

- Reusing the damaged store's memory carried damage to its allocator into the next life, again and again (seeds 130,
  2130). A load that follows a short life now reuses nothing.
- When five of nine agreed on a state that replay does not give, the other four replayed for ever. After a second
  failure they now ask for a checkpoint, and fetch that.
- A reset salvaged memory that had been forged with every hash in order (seed 62463). The core now checks that each
  root follows from the one that it last saw.
