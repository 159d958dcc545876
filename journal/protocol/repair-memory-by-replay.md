# Corrupt memory is repaired by replay from the local disk, not by a reset

2027-01-04

**Problem.** Our design on paper, before there was any code, reset the group when no state hash could reach a majority,
and repaired corrupt memory by fetching chunks from peers. But peers change their state 30,000 times a second, so a
chunk as it was at the damaged replica's position is usually gone. And a reset after a 3/3/3 split has to choose one of
three states, with no way to know which is right.

**How we knew.** Not recorded.

**Options.** (1) Peers keep old versions of chunks, or undo records. Copying a chunk on each write is 120 MB/s at full
load. (2) Order a snapshot, and fetch what differs. 20 ms of lag is already more than 1 MiB. (3) Load the last
checkpoint, keeping the chunks in memory that still match it, and replay the log.

**Choice.** The third. The checkpoint's root and the log are both signed, so replay gives the right state on any number
of replicas at once, with no traffic, no loss and no new epoch. When state hashes split, every replica that differs
replays.

**Wrong guesses.** Not recorded as guesses. Three parts of the first version failed, and are listed below.

**Since then.** [A reset goes on from all that the disk has](a-reset-goes-on-from-all-that-the-disk-has.md), also when replays keep differing.

## When there is still a reset

A reset remains as the last resort, after three replays have not helped. That takes a state machine that is not
deterministic, or checkpoints that were forged on a majority.

## Cost

The cost is time. A replica that finds one bad bit serves through its peers until it has replayed, which takes seconds
at 2 GB. If a majority finds bad bits at once, the group stalls for that long. A reset would take under a second, but
might keep a wrong value for ever. In the simulator a 3/3/3 split stalls writes for at most 0.46 s.

## What failed

- Reusing the damaged store's memory carried damage in its allocator into the next load, again and again (seeds 130,
  2130). A load that comes soon after the previous load now reuses nothing.
- When five of nine agreed on a state that replay does not give, the other four replayed for ever. After a second
  failure they now ask for a checkpoint, and fetch it.
- A reset salvaged memory that had been forged with every hash consistent (seed 62463). The consensus node now checks
  that each root follows from the last root that it saw.

**Since then.** One flipped bit is [mended where it lies](../healing/mend-a-bit-where-it-lies.md).
